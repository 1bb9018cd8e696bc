# How pages get out of a guest process, and into one

## The problem

Guest memory has to outlive the daemon, so it belongs to another process. The daemon must still
read it at 10 Gb/s and more, write it on the destination, and never delay a pause by doing so.

## The options

The figures in this table come from small C programs that were run before the design.

| Option | For | Against |
| --- | --- | --- |
| Guest memory is a memfd that both map | No copy | 4 KiB pages, since huge pages for shared memory are off by default: first touch 0.3 to 0.9 GB/s, mapping 300 ms a GiB, freeing 230 ms a GiB. A daemon bug can scribble on a running guest. |
| `process_vm_readv` and `process_vm_writev` | One copy, at 18 GB/s in runs and 4 GB/s scattered | Needs the right to trace, which Yama denies to a restarted daemon, since it is not the parent. The guest cannot refuse a late write, or keep its checksum. |
| Pages through the control socket | Simple | Two copies, and a pause queues behind them. |
| **Lanes**: a thread in the guest, a socket for page numbers and a shared 1 MiB buffer | Private huge pages (first touch 8 to 16 GB/s, freeing 8 ms a GiB). The guest makes every write itself. | One more copy than a mapping, and a round trip for each 256 pages. |

Only lanes were built. What decided it was safety more than speed. Because the destination's own
thread stores each page, it keeps the checksum of what it stored, and `arrive` can shut out every
writer with one lock. No frame can land after the check, whatever the daemon does.

## Copying a page that is being written

A lane reads pages while vCPUs write them. A torn page is harmless, since its writer marks it dirty
afterwards, but `memcpy` there is a data race in Rust. So guest memory is a slice of `AtomicU64`.
The compiler does not vectorise atomics, and a profile of a drain showed it.

One lane over a 4 GiB guest, in GB/s, round trips included (`cargo bench -p stillpoint-synthetic --
memory`, quiet 32-core AMD EPYC virtual machine, one run each; the variants are in commit 1dc319f):

| | Read, in order | Read, scattered | Write, in order | Write, scattered |
| --- | --- | --- | --- | --- |
| Atomic words, through a page on the stack | 3.2 | 3.3 | 3.3 | 2.9 |
| Atomic words, read straight into the buffer | 5.3 | 3.8 | 3.4 | 2.8 |
| **A string move (`rep movs`), straight** | 5.3 | 4.8 | 4.1 | 3.4 |
| `memcpy`, straight (unsound) | 6.6 | 4.1 | 4.0 | 3.0 |
| The string move, and prefetching the next page's start | 5.8 | 4.2 | 3.5 | 3.1 |

The string move is inline assembly, so it may race as atomics do, and it is about as fast as
`memcpy`. Other architectures use the atomic loop. I expected prefetching to pay for scattered
pages, and it did not. Eight lanes carry more than TLS can take, so I stopped here.

Lanes read a zero page to find that it is zero, although this guest knows which pages it never
wrote. A real hypervisor on huge pages does not know, and the figures should not rest on it.
That made a sparse guest cost time for its size, so [the first round now asks](governor.md#sparse-guests-and-early-verdicts).

## First touch

In a virtual machine, memory that its host has never backed is slow to touch: the first 4 GiB guest
on a fresh machine filled at 4.3 GB/s on 16 threads, and the next at 31 GB/s. So an incoming copy
faults its memory in ahead of the stream. It does so with a compare-and-swap of zero for zero, which
cannot disturb a lane and does not hold the address space's lock as `MADV_POPULATE_WRITE` would.

My first version used 8 threads of normal priority, started before the launch was answered. A drain
launches nine such copies at once, and in a profile its first page left 300 ms after the request.
They now start after the answer, at nice 19, and there are two, plus one for each GiB.

With no limit on the link, the lanes catch up with those threads, and clearing pages was 69% of a
profile that included filling the source. Threads that fault one huge page together each get one
cleared, and all but one is thrown away. A destination of 1,536 huge pages took 1,629 and 2,199
faults in two runs (`perf record -e page-faults` on a busy machine; some 25 are for other memory).
Lanes now take turns at a huge page, and the threads ahead jump 64 MiB when they are caught: 1,574
and 1,588.
