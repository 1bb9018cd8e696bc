# Comparing a VM's memory by default

This is how a VM of 0.5.1 moves. Later ones have [one data path](one-data-path.md).

## The problem

The only record of a real guest's writes is QEMU's dirty log. Under emulation it [has missed some](bugs/emulated-vm-loses-a-write-in-a-move.md), and under KVM we have never run it.
A test wrote to a sent page behind the log's back, and a default move committed without that write.

A comparison must read all RAM while the guest is stopped, or it trusts the log again. But nothing in the final pause may cost time in proportion to memory.

## Options

| Option | |
| --- | --- |
| Make `--compare-memory` the default, or do so under KVM | It took 1.7 s for 5 GiB. Every large VM would overrun its limit, and no drain would end. |
| The same, where it is expected to fit | Both hosts must agree, which one of 0.4.0 cannot. A wrong guess aborts the move, since a VM has one final pause. So does a page that differs. |
| Compare while the guest runs | It misses a write that comes after the look. |
| **The source keeps a hash of each page sent, and compares its own RAM for a fixed time** | The stream's digest already covers the rest of the way. Any destination will do. A page that differs is sent, and a comparison that runs late is dropped. |

The time is a quarter of `max_blackout`, and none of its second half. So the pause is bounded by the operator's limit, and not by memory. Below that bound it does grow with memory. We accept
that, since a lost write cannot be found later. The relay does not wait for a helper that has lost its core.

A VM that would not fit at 2 GB/s a thread is skipped under emulation, whose known misses are mended anyway. Under KVM the time is spent all the same: a part can show a log that is broken, and the move then aborts.

## What it costs

Idle Linux guests, half full up to 512 MiB, at the default limit of 300 ms. Seven moves each, on debug builds, on 16 cores of a machine with a load of 80 to 150. The two columns ran one after the other, so they are rough.

| RAM | Blackout without, ms: least, median, most | With | Wholly compared |
| --- | --- | --- | --- |
| 256 MiB | 16, 20, 23 | 20, 20, 43 | 7 of 7 |
| 1 GiB | 13, 39, 70 | 40, 113, 128 | 3 of 7 |
| 2 GiB | 15, 22, 25 | 71, 94, 117 | 2 of 7 |
| 5 GiB | 21, 43, 82 | 17, 20, 28 | Skipped |

We had guessed 4 GB/s a thread, and these runs used that. The 2 GiB guest mostly paid for a part, so the guess is now half of that, and such a guest is skipped.
With `--compare-memory`, 1 GiB took 52, 161 and 197 ms in one run, and 53, 100 and 141 in the other. Both now read with `process_vm_readv`; what that gains alone was not timed.

Both columns include hashing each page as it is sent, which takes 8 bytes a page and was not timed either. Under KVM the relay now parses the stream, as it did under emulation.

## Taking it out of the pause

That cost grew with memory, and gave a large VM nothing. What is needed is a second log, which does not depend on QEMU.

| Option | |
| --- | --- |
| Sweep RAM just before the pause | It misses a write after the look, and reads all RAM once more in each move. |
| Compare after the handoff | It finds a loss, and cannot undo it. |
| Soft-dirty bits | Our kernel lacks them, and reading and clearing are two steps. |
| **The kernel's write protection, through `userfaultfd`** | One call reads and resets it. Written pages are hashed once a pass, so the pause reads only the latest. |

Only QEMU can make a `userfaultfd` for its own memory. So its supervisor traces it as it starts, has it make that one call, and takes the descriptor away.

Seven moves each of a Linux guest that writes 20 MiB/s, on eight cores of a busy machine, one column after the other:

| RAM | Reading RAM, ms: least, median, most | Covered | With the kernel's log | Covered |
| --- | --- | --- | --- | --- |
| 256 MiB | 29, 36, 58 | All | 27, 33, 40 | All |
| 1 GiB | 74, 89, 95 | All | 24, 27, 41 | All |
| 4 GiB | 20, 24, 31 | Nothing | 28, 41, 47 | All |

It is not free of memory's size: the kernel walks the page tables, and a write splits a huge page's entry into 512. On 32 quiet cores, 16 GiB had blackouts of 26 to 33 ms when idle, and of 45 and 55 ms at 100 MiB/s.

Under KVM each look makes KVM drop its mappings of the guest, and we could not measure that. So 0.5.0 had the log off there, and read a fixed 128 MiB.
That, and the limit of time, [could lose a write](bugs/move-without-userfaultfd-loses-an-unlogged-write.md). The log is now on everywhere, and a move that cannot compare all memory aborts.

## VMs that 0.3.0 started

Their supervisors neither mend nor compare, name no disks, and cannot be replaced but by a move. So their daemon fills in, with what such a supervisor offers.

| Harm | Tried first | Now |
| --- | --- | --- |
| A lost write | On paper, mending in the daemon: the supervisor's digest would no longer match. | The daemon asks for the sum of RAM before the seal, and adds it to the saved state. The destination compares. A limit that cannot suffice is refused at once. |
| Another read-only image | [Its age and its locks](bugs/old-vms-replaced-disk-passes-if-another-vm-has-it.md), which an older image passes | Each path must lead to a file that the supervisor has open. Its size and time travel too. |
| A guest taken back by a dead QEMU | | The daemon looks at QEMU's state in `/proc` first. A QEMU that deadlocks, or a take-back without a daemon, still gets through. |

With a build of 0.3.0 and a planted write, hosts of 0.4.0 committed, and these aborted and then moved it. They also refused an older image that 0.4.0 took. The comparison raised a 160 MiB guest's blackout from
16 to 27 ms to 66 to 125 ms. A destination of 0.4.0 skips the added field. Making it refuse would have pinned such VMs in a mixed fleet.
