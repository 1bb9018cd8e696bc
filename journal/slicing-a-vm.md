# Slowing a VM in slices

## The problem

QEMU's throttle acts a pass or two late, and at 99% stalls a vCPU for 990 ms. A VM that wrote flat out took three times as long as under tuned QEMU, and a busy Debian tenant aborted eight moves of nine.

All figures here are of debug builds under emulation, on eight cores of a machine with a load of 70 to 220.

## The means

| Option | |
| --- | --- |
| QEMU's throttle, begun at 95% | Still late, with stalls of 190 ms and more. It stays as the last resort. |
| `stop` and `cont` | Each flushes the disks and can hang on one, stops the guest's clock, and can let QEMU drain its stream. |
| `dirty-limit` | It needs KVM's dirty ring. |
| **Stop the vCPU threads with `ptrace`** | QEMU notices nothing, and no vCPU can be started by it. The authority ends a hold before any stop. |

Under emulation QEMU's look at its log waits for every vCPU, and the link then idled at each pass. So a hold ends early when QEMU's sending thread waits on a futex.

## How far, and when

QEMU says nothing of writes until its first pass is over, and by then a hot guest has spoiled all of it. So the supervisor hashes 1,024 pages again and again, from the preface on.
A page counts once, so a small working set shows as a curve that goes flat. The first pass is slowed only when an eighth of it is spoiled and the guest still outruns the link. Later shares come from QEMU's log.

A guest that writes `r` on a link of `c`, with a share `s` of the time, loses `(1 - s) / (c - s r)` seconds a byte. If `r` is above `c`, that is least at no share at all. Only its clients speak for more.

We guessed that short slices would be enough for them. They were not: with holds of 16 ms and 3% of the time, ten of ten moves of the Debian tenant committed in 6 to 7 s, but its Redis client waited 726 to 1,388 ms.
A request needs several milliseconds of the guest's time, beside the writer. The same tenant, sliced by a script with no move, for 4 or 5 s each:

| Share | Run, ms | Longest wait, ms |
| --- | --- | --- |
| 3% | 0.5, 1, 2, 3 | 915, 346, 527, 704 |
| 5% | 0.5, 1, 2, 3 | 425, 414, 317, 674 |
| **10%** | **1**, 2 | 181, 121 |
| 3%, holding only the vCPUs that are busy | 0.5, 1 | 1,226 to 4,498 |

Holding only busy vCPUs lost, probably since the guest goes on giving work to a vCPU that it takes for running. So a guest gets a tenth of the time, unless it then writes over 0.6 of what the link carries.
That prolongs the move of a guest that has no clients.

## What it gives

With a tenth, ten of ten moves of that tenant committed in 6.4 to 8.1 s. Its client's longest waits were 293 to 535 ms in eight, and 1,207 and 1,726 ms in two. **The aim of 350 ms is missed** in eight of ten.
We did not find where the two long waits came from.

The case `vm-hot`, three runs each in turn, with a load of 27 to 68. Only this release is a debug build.

| | Seconds | Work lost, s | MiB sent |
| --- | --- | --- | --- |
| QEMU, tuned | 4.56, 4.53, 4.64 | 2.38, 1.29, 2.13 | 894 to 981 |
| Release 0.4.0 | 9.54, 11.39, 11.59 | 4.43, 4.03, 4.27 | 1,991 to 2,680 |
| Slices | 2.45, 2.56, 2.22 | 2.14, 2.20, 1.93 | 442 to 479 |

## More than one final pause

Once a stream is drained its guest cannot run again. Until then it can, so the engine looks at what is left under the hold, and lifts that if the rest cannot land in time.

## Rounds

An idle VM made 489 passes while its move waited for the ledger. That is now asked for before the first pass ends. A round lasts until what was in the buffers has landed, and only rounds are judged and counted.
QEMU still makes empty passes for as long as a move waits.
