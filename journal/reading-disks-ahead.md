# Reading local disks ahead of the link

## The problem

`local-disks.toml` [took 1.78 times its floor](local-disk-copy.md), against a target of 1.20. That was a debug build on a crowded machine.

All runs below are release builds without LTO, on 8 AMD EPYC cores of a virtual machine. Other work used its other cores and its one disk.
"Stolen" is the time for which all its cores waited for real ones during a run.

## The roofline

| | Seconds | Ratio |
| --- | --- | --- |
| The floor | 13.56 | 1 |
| The bytes that cross, with kernels, rewrites and headers | 14.34 | 1.06 |
| With about 0.4 s to start the first QEMU and to hand over the last guest | 14.7 | 1.09 |

The lab's hosts also read 500 MB/s from one disk and write as much to it. `dd` got 620 each way at once, so little is left for anybody else.

## Where the link idled

Timers in each stage, which were not committed, followed a 2 GiB disk in a run of 1.28. Its stream waited 1.4 s for bytes and 0.7 s for its window.
The reader spent 7.3 s in reads and 1.7 s between them, mostly in harvests. That allows about 225 MB/s, and the link takes 250. Only 16 ms of work was queued.

## What was tried

The first five were switches in one build. The machine's noise exceeded most of their effects on the ratio.

| Change | By itself | Verdict |
| --- | --- | --- |
| Queue 80 ms, up to 16 MiB, and read half of that at once | The wait for bytes went from 1.4 s to 1.0, in a run with more stolen. | Kept. |
| Requests of 1 MiB, and not 256 KiB | No gain could be measured. With the first, third and fourth rows, reads took 3.5 s and that wait 0.6. | Kept. |
| Ask for a receipt every 64 ms while pieces are full, and not every 8 | The receiver's time in that went from 1.3 s to 0.27. | Kept. |
| Tell `malloc` to keep freed memory, in QEMU and its supervisor | The engine's CPU for 1 GiB went from 6.2 s to 5.4, in one pair. | Dropped, since every VM would stay larger. The receiver reuses its frames instead, which was not timed apart. |
| A clear path's long turns for a VM's stream, and four times the window | 1.14 without, 1.15 with the turns and 1.13 with both, for one disk. The wait moved into the socket. | Dropped. |
| The lab polls after a 500th of the drain's time so far, and not after 1 ms | The threads that serve it had 14% of a profile. | Kept. It changes the lab and not the engine, and can only add to `drain_s`. |
| Read and write raw images without QEMU | QEMU's main threads had 17% of that profile. | Not built. Clones would still need the present path. |

A longer queue hides the link from a pass that fits it. The copy would then seem as fast as the disk, and never slow a guest that outruns the link.
So the time in which the queue empties now counts towards the rate.

## Measured

Seeds 22, 23 and 24, in turn. No run had an abort or broke a promise. "After" lacks that last correction.

| | Ratio | Stolen, s | Engine's CPU, s |
| --- | --- | --- | --- |
| Before (a387cc64) | 1.15, 1.13, 1.25 | 0, 0, 2 | 29, 28, 31 |
| After (f7c718cb) | **1.51**, 1.13, 1.12 | 65, 0, 0 | 37, 26, 25 |

So the target is met on a quiet machine, and was before these changes. They save a tenth of the CPU time, and their gain in ratio is within the noise.
In worse spells the earlier build took 1.92 and 2.50.

`versus_qemu.py` moved 768 MiB at 1 Gb/s, three times in turn. No guest found a wrong block.

| Case | QEMU's mirror: s; blackout, ms | Stillpoint | Target |
| --- | --- | --- | --- |
| `disk` | 7.7, 7.7, 7.8; 43, 46, 40 | 7.6, 7.7, 7.6; 21, 33, 23 | Met, with no time to spare. A shared disk's blackout was 31, 26 and 20. |
| `disk-files` | 7.7, 7.9, 7.7; 48, 41, 35 | 4.6, 4.5, 4.6; 29, 19, 23 | **Missed**: 0.59 of the time, and not half |
| `disk-hot` | 12.4, 12.3, 12.1; 37, 36, 43 | 12.6, 12.7, 12.8; 101, 79, 126 | Met, but the guest's own rate was not checked. |
| `disk-hang` | | A pause took 14, 19 and 11 ms. The guest had 0.91, 1.00 and 1.06 of its write rate. | Met |
| `disk-retry` | | 17, 15 and 16% of the data | Met |

With 8 cores, `disk-files` is packed by LZ4, whose 493 MiB need 4.1 s of the link. Half of QEMU's time needs Zstandard, which takes 16 cores at that rate.

The price: a source holds about 24 MiB more for each disk copy, and a `stop` may wait for 8 MiB of reads and not 2. In two later runs of the
earlier build, `disk-hot` had blackouts of 79 and 74 ms, so that may have grown too.

## Wrong guesses

- That a stage of the copy was too slow. My first profile had 30% in wake-ups and a ratio of 2.25 for one disk. A smaller disk took 1.14 a quarter of an hour later,
  without the profiler, with fewer polls, and with the same engine.
- That the governor held the stream back. In a quiet run it bound no turn at all.

## A small VM's blackout

Five VMs of 256 MiB moved one at a time, with no local disk. These are medians of three runs in turn, in ms. Nothing was changed for it.

| | 0.4.0 | Now |
| --- | --- | --- |
| By default | 17, 18, 18 | 22, 25, 19 |
| With `compare_memory` | 59, 70, 57 | 35, 34, 35 |

Of 20 ms, the stop takes 4, the last pages 7 and the handoff 10. The rise of about 4 ms was not traced.
