# QEMU names a VM's pages, and the engine carries them

This is how a VM of 0.5.1 moves. Later ones have [one data path](one-data-path.md).

## The problem

A VM of 16 GiB moved at 8 Gb/s, and at 33 under tuned QEMU. Its one stream crossed six sockets, with one thread at each. The aim was twice QEMU's rate for half its CPU. **Both are missed.**

## The roofline

Both hosts together, in CPU seconds a GiB, from `perf` on a busy Xeon with AVX-512. The guest had 4 GiB, of which 2.8 were not zero.

| Work | Measured | Can it go? |
| --- | --- | --- |
| Reading and writing RAM, and clearing the new pages | 0.47 | Only the clearing, by doing it beforehand |
| AES-GCM | 0.22 | No |
| Copies into and out of TCP, and clearing its buffers | 0.17 | With a card that does TLS |
| Hashing each page on both hosts | 0.14 | Not with the digest |
| QEMU's walk, and the trap | 0.24 | In part |
| rustls's copies and allocations | 0.23 | Yes: [below](#tls-records) |
| LZ4, wake-ups, TCP, the start and the end of QEMU | 0.9 | In part |

So the floor is about 1.0, and a move took 2.4. QEMU's walk and the trap take turns, 0.64 µs a page, zero or not. That bounds this guest to 36 Gb/s on any number of cores.

## Options

| Option | |
| --- | --- |
| Relay QEMU's multifd channels | A spike without a digest reached 25 Gb/s. Not built. It copies each page twice more on each host, needs a buffer for a lost link, and mending would have to keep the channels' order. |
| Have QEMU write a mapped file, and trap `pwritev` | The load would come after the stop. |
| **Trap the one stream's `sendmsg`, and send the pages on lanes** | QEMU writes a page straight from RAM, so each address tells what it is. The destination's supervisor writes into its QEMU's RAM, and that QEMU loads a stream without RAM. |

The receiving side was the unproven part, and needed nothing of QEMU. Passes, the throttle and the rules for the end stay as they were. A lost link needs no buffer, since a page is read again.

A filter knows a descriptor only by its number, and QEMU takes the lowest that is free. So it is told to connect, and its `socket` is answered with ours under a fixed number.

Two things were wrong at first. Without a preface, pages overtook the stream's first bytes and waited for them on the same connection. And a destination's terms were asked of its supervisor
when a stream opened, so a frozen one looked like a lost link.

## Figures

On 32 quiet EPYC cores, in turn, three runs each. The 15 VMs have two, apart from 0.4.0: one run hung where plain QEMU's turn was.

| | 0.4.0 | be486b91 | Tuned QEMU |
| --- | --- | --- | --- |
| 16 GiB, seconds | 11.8, 11.0, 13.7 | 4.13, 3.98, 3.99 | 3.02, 2.95, 3.34 |
| CPU seconds | 49.8, 48.1, 54.5 | 39.5, 39.8, 39.9 | 56.6, 56.5, 62.6 |
| Blackout, ms | 14, 17, 15 | 26, 28, 33 | 11, 10, 13 |
| 15 VMs, seconds | 2.74, 2.77, 2.89 | 2.09, 2.06 | 1.85, 1.80 |
| MiB sent | 2,320 | 2,173 | 1,955 |

QEMU's destinations were started and their memory touched before its clock. Leaving out a kernel that the destination has saves 10 MiB a VM. For the 15, the wire alone takes 1.82 s of ours: QEMU wins by Zstandard.

The 16 GiB took 0.95 µs a page. We take that for the walk and the trap, but did not profile that machine. Trapping multifd's channels in place of the one stream should lift it:
QEMU would then name 128 pages a call, on several threads. A byte also costs 3.5 CPU seconds a GiB on 32 cores, against 2.1 to 2.3 on eight, [as the stand-in's does](cost-of-a-byte.md).

## TLS records

Page streams now take their keys from rustls, and seal and open records with no copy. It gained less than the copies had cost, as [foreseen](cost-of-a-byte.md#a-second-look-whose-reactor-and-how-many-wake-ups): the cipher now meets the cache misses.
On the Xeon, in one profile each, the streams' threads went from 3.44 to 3.10 CPU seconds, and the cipher's part from 0.63 to 0.80.

| On 32 cores, with all other changes since | 0.4.0 | be486b91 |
| --- | --- | --- |
| `night`, engine CPU seconds | 67.4, 70.8, 74.4 | 68.6, 64.9, 64.8 |
| `giant`, engine CPU seconds | 104, 103, 110 | 103, 103, 105 |
| `giant`, Gb/s | 67, 67, 61 | 63, 64, 58 |

So half the CPU a byte is not to be had from copies. Not tried: the daemon reading guest memory itself, which would spare each batch two wake-ups and a change of core.
