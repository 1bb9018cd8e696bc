# Where links idled in rollouts and racks

## The problem

On 8 cores, `rollout`, `rollout-full` and `racks` missed their targets, and `night` seemed slower than in 0.2.1. The schedule was the
suspect. `lab run --timeline` and `testing/bench/timeline.py` now split each source's time.

| `rollout`, mean seconds a turn | Until the first page | Copying | Gaps | Until handed out | Patch |
| --- | --- | --- | --- | --- | --- |
| The floor | 0 | 2.90 | 0 | 0 | 2 |
| 8 cores, before | 0.05 | 3.13 to 3.19 | 0.13 to 0.18 | 0.02 | 2.25 |
| 8 cores, after | 0.07 | 3.17 to 3.23 | 0.05 to 0.08 | 0.02 | 2.21 to 2.25 |
| 32 cores, after | 0.03 | 2.93 | 0 | 0.01 | 2.16 |

So my guess was mostly wrong: the miss was a shortage of CPU. On 8 cores the changes below moved the ratio by less than its noise
(1.15 to 1.19 before, 1.13 to 1.17 after, three runs in turn). The old code was not run on 32.

In `night` and `night-mixed` on 32 cores, one run each, the first page left after 45 ms and the gaps were 1 ms at most. Their ratios of
1.075 and 0.72 are the copy's own speed.

One of five shuffled `racks` took 1.167. It had no gaps either, but its copies took 8.4 s in place of 7.7. That was not traced.

## Always one queued

On a link under 1 Gb/s, a source queued no move unless its last blackout was within 15 ms. A round trip of 10 ms rules that out.
Three sources of `racks` with that round trip, three runs in turn:

| | `ratio` | Gaps |
| --- | --- | --- |
| After a quick handoff | 1.339, 1.336, 1.340 | 0.74 s |
| Always (a11d102) | 1.254, 1.250, 1.265 | 0.09 s |

The price is [longer stalls](crowd.md#a-queue-after-a-quick-handoff) where hundreds of hosts share one machine's cores. One run of `crowd`
since was [much worse](earlier-fleets.md#a-crowd-on-one-machine) than that table. The copy's scheduler had changed too, and the two were not told apart.

A rollout also no longer waits for one host's starting daemon before it gives another's turn, and a daemon scans `/proc` with fewer
calls. Neither has a gain that could be measured by itself.

## Measured rates

One of three destinations had 100 Mb/s in place of 1 Gb/s. The source now reports what its path carried, so one copy is
evidence enough. The controller's own clock had needed two, since a slow ledger looks the same to it.

| 15 guests | To the slow host | `ratio` |
| --- | --- | --- |
| Reading the rate at the verdict, before the source's figures have come | 15 | 10.6 |
| Also when the attempt settles | 4 | 3.6, three times |

Three of the four were queued before the rate was known. Calling those off would give about 1.6, but a host that is merely short of
CPU would then cause aborts, so it was not built.
