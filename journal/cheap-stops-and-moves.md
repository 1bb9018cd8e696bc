# Cheaper stops and moves on the hosts

## The problem

[The fixes after 0.4.0](cost-of-the-fixes-after-0.4.md) took `crowd` from 2.64 times its floor to 4.97. The target of 80 CPU seconds leaves 27 ms for a move and
its seven pauses. The bytes themselves (encryption, copies, clearing pages) take about 5 ms. The rest is wake-ups, files and calls.

These are `perf` samples of a fifth of `crowd`, one run each, on a busy shared machine. "Before" is a release build and "After" a debug build.

| Hosts' threads | Before: ms, and threads, a move | After |
| --- | --- | --- |
| The runtime's | 44 | 23 |
| Pages | 22, 2 | 15, 2 |
| Blocking work | 16, 14 | 4, 0.7 |

## Stops

| Option | Calls a pause and resume | Verdict |
| --- | --- | --- |
| Tell all four neighbours | 8 | As it was. |
| One partner in a storm | 2 | With the partner away, the guest comes back held. Not built. |
| The same, with lazy resumes | 1 | A guest would often come back with a hold that had ended. Not built. |
| **Two for a stop, one for a resume in a storm, the rest within a second** | 3 | Chosen. What is durable, and what a recovery trusts, stay as they were. |

If one of the first fails or takes 100 ms, all are asked, and the late one goes to the back. The files are now logs: a change appends a line with one flush,
where it rewrote every copy with two. In a storm, a copy is marked as busy at its first change.

The price: if a host and one neighbour were lost within a second of a resume in a storm, the guest came back with that hold ([cured since](cold-wake-ups.md)). A site's power cut within a second
of an arrival holds that guest. So does one within 15 s of a lone stop, if other guests nearby were in a storm.

## Moves

| Change | Result |
| --- | --- |
| Blocking work reuses threads for 0.5 s | Kept. A move starts 6 threads, its guest's included, where it started 20. |
| Read only the cgroups that can set a limit, and not to look for a shutdown | Kept. A move opens 94 files on five hosts, where its destination alone opened 190. |
| Turns grow to 5 ms beside a copy that is slow to end | Kept. Slices of 0.65 ms had made a late host later. |
| No ping between the batches of a first round | Kept. |
| A copy that its link carries in 0.75 s writes no note that it is uncleared | Kept. The clearance had waited for that disk. |
| Batches and turns of 21 ms at a fixed limit (ba1b1740) | **Reverted** by the next commit. The governor got too few readings, and failed the test of yielding to a queue, as [it had before](governor.md). |

## Measured

The changes were not timed one by one, and all figures still have the long batches. With debug builds and a fifth of `crowd`, in turn, the ratio went from
1.53 and 1.59 to 1.07 and 1.09, and CPU time from 69 and 74 s to 37 and 40. That includes the new router.

These are release builds on a quiet machine of 32 AMD EPYC cores, in turn. `crowd` ran on etcd with three controllers. "Now" lacks the rows on pings and the note.

| Scenario | Build | Ratio | Aborts | Refused, % | Pause p50, ms | Pause p99, ms | Engine CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `crowd` | 0.4.0 | 2.76, 2.94, 2.55 | 1, 3, 3 | 4.6, 7.3, 4.9 | 59, 43, 79 | 894, 1272, 905 | 264, 257, 248 |
| | Now | 3.02, 2.77, 3.22 | 12, 19, 10 | 6.8, 7.8, 7.8 | 97, 108, 83 | 946, 1058, 1213 | 291, 277, 303 |
| `storm` | 0.4.0 | 1.04, 1.04, 1.05 | 0 | 0 | 5.5, 4.9, 5.3 | 20, 14, 16 | 37, 34, 37 |
| | Now | 1.04, 1.05, 1.04 | 0 | 0 | 6.3, 6.2, 6.7 | 20, 20, 22 | 45, 43, 46 |

Most of the regression is gone, and the target is far off. A saturated move takes 6 rounds where another takes 3, so overload still feeds itself.

## Wrong guesses

- I budgeted 6 flushes for a move. With one move at a time, five hosts make 14. Their sources were not traced.
- I expected batches of half the length that had once failed to be short enough for the governor.

## Why `night`'s slowest pauses are slower than in 0.4.0

`night` ran at an eighth of its sizes and rates, on 8 cores of a busy machine. In two runs in turn, the pauses' p99 was 14 and 9 ms in 0.4.0, and is now 34 and 27.
Timers in the daemon, which were not committed, split the commands:

| Step | Count | p50, ms | p99, ms |
| --- | --- | --- | --- |
| The guest's process takes a pause | 468, 461 | 0.4, 0.3 | 2.7, 2.2 |
| A pause or resume is copied, with no flush on its own host | 907, 896 | 0.6, 0.6 | 4.3, 4.1 |
| It is copied, with that flush | 73, 68 | 3.0, 2.5 | 24, 16 |

A guest's first stop on each host must reach three disks, and the drain is so short that these number 15% of its pauses. The slowest pauses lay in the first 0.6 s,
where most of them fall. That is the price of a durable stop. Marking every copy as busy beforehand would spare it, but a site's power cut would then hold guests that nobody had stopped.

It is not the whole cause. The slowest pauses took about twice their time on the host, and calls to different hosts ended together, which points to the client or the controller waiting for a core.

| Guess | Result |
| --- | --- |
| The disk, or the snapshots on it | With one source at full sizes, the p99 was 16 ms, 18 on tmpfs and 15 without snapshots. 0.4.0 had 7.5. One run each. |
| Appending costs more than overwriting | Beside a snapshot's writes, both flushes had a median of 1.9 ms, and a p99 of 19 and 14. Not built. |
| A controller's two API workers, or the lab's polls | Neither eight workers nor fewer polls showed a gain, in runs that differed threefold. |

## Patches of stops

**Problem.** A pause under its caller's own id waits for three disks, and so does its resume. Each copy carried all of the guest's requests: 256 digests and an 8 KiB Bloom filter.
Each host wrote that twice, and began its file anew every five lines.

**Design.** A neighbour and a file get only what has changed since their last copy. The sender tries each patch before it uses it, and sends the whole copy where none fits.
A patch names a digest of its base, so a neighbour with another base refuses it, and gets the whole copy at once. A neighbour of 0.5.1 always does, and that release trusts no file with patches.

Five hosts, one guest that had served 300 pauses, development builds, three runs each in turn, at a load near 100 on 32 cores:

| For a pause and its resume | Whole copies | Patches |
| --- | --- | --- |
| Bytes on the network, with the caller's | 61,300 | 6,950 |
| Bytes that the hosts wrote | 231,000 | 16,200 |
| The hosts' CPU, ms | 3.5, 4.5, 5.6 | 3.7, 4.5, 5.7 |
| The pause's p50, ms | 7.3, 8.2, 10.1 | 7.3, 8.0, 8.1 |

**The guess was wrong** that bytes made the wait. The profile is flat before and after, and switches between threads lead it. A pause with an automatic id takes 0.8 ms.
The rest is two more calls and three flushes, each on a thread of its own. Writing into room that the file already has would take a flush here from 0.16 to 0.10 ms, so that was not built.
The patches stay for their bytes. `storm` was not run, and the guest still sends its whole state to its daemon.
