# Where a storm's pauses queue, and what a crowd still costs

**Problem.** `storm`'s median pause took 19 to 23 ms, against an aim of 12. `crowd` took 2.8 times its floor and refused 7 to 9% of its pauses, against 2.0 and 0.5%.
[Patches of stops](cheap-stops-and-moves.md#patches-of-stops) had been built, and neither had been timed since.

## Changes

The profiles are `perf` samples of development builds, on four cores of a machine whose speed varied fourfold. So only their shares count.

| Change | By itself |
| --- | --- |
| **A controller's API has up to six workers,** where it had two | `storm`'s median pause fell from 21, 23 and 22 ms to 8.9, 14.8 and 8.7. The controller's CPU rose from 9 s to 13 to 15. Those runs also let a process have 64 pauses at once, which was not kept. |
| **A guest's process sends only what has changed** since its connection's last state. Copies of a state share their holds. Every answer brings the state, so no command needs a second call. | A reply of a guest with 200 holds fell from 46 kB to under 1. Reading replies fell from 13% of the hosts' runtimes to 7%. At full size the hosts took 28 to 30 s against 0.5.1's 31 to 32, and **the pause was no quicker.** |
| **A quiet guest's log is read less often,** and its copy makes few rounds while it waits for its clearance | With a clearance 200 ms late, 31 readings and 19 rounds became 11 and 5. In `crowd` a move took 3.1 to 3.5 rounds, against 0.5.1's 3.7 to 4.2. |
| The survey of holds wakes only guests that have one, and the kernel's files are read in one step | It spares a call to each guest every 2 s. Not timed. |

The price of the last is that a hold which no command made can take 7 s, and not 2, to count as a cluster's oldest.

The controller used 9 s of CPU in 5.3 s, most of it on two workers, so calls queued there. An [earlier trial](cold-wake-ups.md#the-roofline-measured) of more workers had shown nothing, since `crowd` has three controllers and is short of cores.

## Measured

Release builds on 32 quiet AMD EPYC cores, in turn, on fresh seeds. No promise broke. "Now" is 3cfe94f8, which still has two workers.

| `crowd`, on etcd | Ratio | The median source's | Refused, % | Blackout p50, ms | Engine CPU, s |
| --- | --- | --- | --- | --- | --- |
| 0.5.1 | 2.76, 2.98, 2.75 | | 7.7, 9.1, 7.0 | 56, 56, 59 | 265, 286, 269 |
| Now | 2.67, 2.42, 2.68 | 1.91, 1.71, 1.95 | 26, 29, 25 | 60, 61, 60 | 261, 241, 263 |
| With the unit's [priorities](priorities.md) | 2.75, 2.57 | 2.43, 2.20 | 25, 16 | 7.1, 6.9 | 292, 266 |
| With six workers and 64 pauses at once | 3.56 | 1.61 | 18 | 53 | 283 |

**The aim is missed, and these ratios flatter.** That build's lab had put the storm's clients on two threads, which were not raised either (a0f33558, since undone). I infer that the clients refused those pauses themselves,
since the lab's CPU halved. So the hosts had a quarter less storm to serve. In the last row, a few moves ended 9 s after nine tenths of them, which was not traced.

Before that, d513a602 ran on a machine that lost a tenth to a fifth of its time to others. It took 4.5, 3.7 and 7.5 times its floor, and refused 11, 8 and 30%. One run with priorities took 3.6, and refused 0.13%.
So priorities may well cure the refusals, and they cut the blackout to an eighth. They save no CPU.

Labs still do not raise themselves, since one that root runs would outrank all else on its machine. `testing/bench/scenarios.py --raised` does.

### With six workers, and the clients as they were

8c3665cd and 0.5.1 took three turns each. Other tenants of the machine disturbed the first turn of both. No promise broke.

| | 0.5.1 | 8c3665cd | With priorities |
| --- | --- | --- | --- |
| `storm`: pause p50, ms | 34, 13, 19 | 5.7, 8.4, 9.8 | |
| `crowd`: ratio | 4.17, 2.40, 2.77 | 3.72, 2.22, 3.99 | 2.85, 2.96, 2.92 |
| The median source's | | 1.90, 1.92, 2.00 | 2.56, 2.58, 2.40 |
| Refused, % | 36, 4.6, 4.0 | 3.5, 1.8, 1.6 | 0.21, 0.76, 0.15 |
| Aborts | 16, 0, 2 | 1, 0, 0 | 0, 0, 0 |
| `night`: ratio | 1.089, 1.048, 1.039 | 1.117, 1.043, 1.037 | |

In two of `crowd`'s three runs a few sources ended long after the median, which 0.5.1's quiet runs did not show. That tail has not been traced.
Since `crowd` misses its aims on one machine, the full night was not run on many.

## The roofline

In 0.5.1's runs, 27 of the 32 cores were busy for 12.4 s. At [3 ms a pause](cold-wake-ups.md#the-roofline-measured), the storm takes 9 of them for as long as the drain lasts, and the vCPUs and the client about 2.5.
That leaves 190 s for the moves. A ratio of 2.0 then needs a sixth off both a move and a pause.

No part has that much. These are the shares of a small `crowd`'s host daemons, before the changes:

| Pages, with their ciphers | Serving calls | Waiting and waking | Blocking work, half of it flushes | Calls to guests | Sending calls | Handshakes | Stops and notes in memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 21% | 11% | 11% | 8% | 6% | 6% | 5% | 4% |

| Not built | Why |
| --- | --- |
| Kept connections between hosts | A source seldom meets a destination twice, and the stream's own handshake would stay. That leaves about 3%. |
| The signed record in a file of its own | Encoding it takes under 1%, and [two files could disagree](flushes-of-a-move.md). |
| Cached limits of cgroups | About 1%, and a limit may be lowered at any time. |
| Grouping a pause's three flushes | They are on three hosts, and each host's changes already share a write. |
| Longer turns beside another copy's end | They lengthen its blackout. |
| Fewer naps of a host that [measures its stalls](a-plan-that-learns.md) | They are up to a twentieth of all switches between threads. But the measure needs them just where the cores are full. |

## Wrong guesses

- That the bytes between a guest and its daemon made `storm`'s wait. It is the second time that bytes were blamed.
- That each emptied host's search for other QEMUs, at 16 µs for each of 3,600 processes, made `crowd`'s tail. Labs turn that search off.
