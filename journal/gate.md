# How vCPUs leave the gate, and how they come back

## The problem

A pause is answered only when no vCPU is in guest code. With more busy vCPUs than cores, most of
them are preempted at any moment. If they are preempted *inside* guest code, the pause waits until
the scheduler has given each a turn. QEMU's `stop` takes over 100 ms at p99 for that reason.

The gate is one atomic word that holds what it admits and how many vCPUs are inside. A pause waits
for that count, not for each thread, so a vCPU that is asleep or preempted outside costs it nothing.
The questions were how to make sure that vCPUs are outside, and how to wake them.

The last section overturns the relay and the hints. The first variants are in commit 1dc319f, behind an environment variable. The figures are from
`cargo bench -p stillpoint-synthetic -- gate` on a quiet 32-core AMD EPYC virtual machine with Linux
6.18: real guest processes whose vCPUs write as fast as they can, paused every 4 ms or so for 2 s.
Times are round trips through the driver. Where a variant ran twice, both runs are given.

## Leaving

Six guests of 64 busy vCPUs, one of them being paused:

| A vCPU | Million writes/s | Pause p50, ms | p99, ms |
| --- | --- | --- | --- |
| stays inside and polls the gate | 12.5 | 26 | 81 |
| leaves after each burst, and enters again at once | 16.2 | 26 | 40 |
| **leaves after each burst, and yields outside** | 12.3, 12.3 | 0.33, 0.32 | 34, 16 |

Leaving is not enough: a thread that is inside 99% of the time is preempted inside. The yield makes
the context switch happen at a place of our choosing. It cost a quarter of the speed against the
second variant here, and a tenth with one such guest (51.5 and 55.6 against 60.7 million writes a
second). With 2 vCPUs there was no clear difference. Paced vCPUs sleep outside anyway.

## Coming back

That left a p99 of tens of milliseconds. *Resumes* were as slow as pauses, although a resume waits
for nobody: the control thread woke 64 threads at once, and lost its core to them.

One guest of 64 busy vCPUs, then six:

| Opening the gate | Resume p50, ms | Pause p99, ms | Six guests: pause p99, ms |
| --- | --- | --- | --- |
| wakes all | 2.3, 0.92 | 16, 9.3 | 34, 16 |
| **wakes one, and each wakes two more** | 0.11 | 1.6 | 1.5 |

Five more runs of the relay, with the scheduler hints below, gave a p99 of 1.6 to 5.9 ms. The relay
also shortens a blackout: with 64 vCPUs the guest's calls in a handoff took 0.78 ms instead of 1.48.
Its price is that the last vCPU wakes six hops later. A relay that meets a closed gate just stops,
since the next opening starts another; loom checks that no wakeup is lost.

## Scheduler hints

I expected a short slice for the control thread to cut the tail further. It did not. On top of the
relay, with six guests:

| | Pause p99, ms | Kept |
| --- | --- | --- |
| A 0.1 ms slice for the control thread (`sched_setattr`) | 3.6, 2.7 | no: no gain to show for a raw system call |
| That, and vCPUs in `SCHED_BATCH` | 5.9, 1.6 | no: the same |
| That slice, and vCPUs at nice 0 instead of 10 | 18 | no |

## A session is a share of the CPU

Guests first called `setsid`, as daemons do. Where Linux has autogroups on, as on most desktops,
each session gets an equal share of the CPU, and niceness counts only within it. So each busy guest
was the equal of all of a lab's daemons together. Six guests beside 32 busy threads of normal
priority in the caller's session:

| Each guest has | Pause p99, ms | Million writes/s |
| --- | --- | --- |
| its own session | 11, 14 | 11.7, 11.5 |
| **its own process group** | 0.27 | 0.28 |

We chose the process group, and guests ignore `SIGHUP`. It is also how they behave under systemd,
where a control group overrides autogroups.

The second column is the price, and it was steep. A yield gives up the rest of the time slice, so
while threads of normal priority wanted *every* core, an unpaced vCPU kept 2% of its speed.

## How often to yield

So I tried yielding less often, while still leaving the gate after every burst of some 20 µs (commit
5cedba7). I expected to buy speed with latency. Up to a point, both improved. Each cell is million
writes a second, then the pause's p99 in ms:

| A busy vCPU yields | One guest | Six guests | Six, and 32 busy threads | `storm.toml`: `pause_executing_ms.p99` |
| --- | --- | --- | --- | --- |
| after every burst | 55.3, 3.2 | 12.0, 3.5 | 0.30, 4.1 | 8.1, 13.4 |
| **every 200 µs** | 60.3, 0.56 | 13.8, 0.77 | 1.3, 4.0 | 9.0, 9.0 |
| every 1 ms | 63.2, 1.3 | 14.8, 4.4 | 7.1, 5.6 | 11.2, 9.1 |

At 200 µs a lone guest is as fast as if it never yielded. My guess at the better tail is that a vCPU
which is preempted inside the gate now gets its core back first; I did not trace it. Nice 19 instead
of 10 gave `storm.toml` 8.5 and 9.9 ms, so no gain. Its p99 was 48 to 52 ms before these changes. It
hardly follows the gate any more: a pause there also crosses a client, a controller and a daemon.

An unpaced guest then got only a tenth of its speed on a host with no core to spare.

## Giving the guests their speed back

With all that, `storm.toml` lost up to 25% of its guests' work, and 61% for one guest. I blamed the
niceness. Each busy guest's own meter showed something else: the loser was the guest that was paused
most. One that ran for 0.4 s of the drain made 10 million writes a second, and one that was hardly
paused made 30, against 17 and 18 before the drain. A gap between pauses is a millisecond or two, and
each hop of the relay waits for a core.

The loser is commit de394fd, and every variant is in 74e1ab3. The machine was a quiet 32-core AMD
EPYC virtual machine with Linux 6.18. First, what `storm.toml` gave for the obvious knob, two runs
each with the relay:

| vCPUs | Work lost, % | `pause_executing_ms`: p50 | p99 |
| --- | --- | --- | --- |
| Nice 5, with a 0.3 ms slice | 0.7, 2.6 | 4.9, 3.5 | 20, 15 |
| Nice 10 | 16, 18 | 2.5, 3.1 | 9.8, 12 |
| Nice 19 | 15, 15 | 2.0, 1.8 | 7.7, 6.0 |
| `SCHED_IDLE` | 33, 26 | 1.1, 1.1 | 7.5, 6.4 |

Priority only trades one for the other, and part of the trade is an illusion: slow pauses hold guests
for longer, held time does not count, and the others use the cores meanwhile. That is probably why
the baseline, whose p99 was 132 ms, lost nothing. `SCHED_IDLE` has the best pauses, because Linux
then takes a vCPU's core for idle. But a vCPU that is stopped inside the gate may wait seconds for
its core, so it is no choice.

Three changes together do better. Waking all at once had lost above because the crowd preempted the
control thread, and vCPUs that were inside the gate. Under `SCHED_BATCH` a wake-up preempts nobody.
And a yield forfeits the rest of a slice, by default 2.8 ms for a turn of 0.2, so the slice sets how
much of its share a vCPU keeps. `storm.toml`, the range of four runs:

| | Work lost, % | Worst guest, % | `pause_executing_ms.p99` |
| --- | --- | --- | --- |
| The relay | 5.7 to 22 | 32 to 45 | 6.6 to 20 |
| All at once, `SCHED_BATCH`, the default slice | 0.5 to 6.9 | 4 to 13 | 9.2 to 10 |
| That, with a slice of 1 ms | 0 to 9.4 | 11 to 36 | 6.4 to 11 |
| **0.5 ms** | 0.4 to 8.0 | 6 to 25 | 7.3 to 9.0 |
| 0.25 ms | 0.2 to 7.9 | 9 to 16 | 8.7 to 10 |

The last four also have timer slack. The runs cannot tell the slices apart, so the gate's own
benchmark chose. Each cell is million writes a second, then the pause's p99 in ms, from one run:

| | Six guests | The one being paused, between pauses | Six, and 32 busy threads |
| --- | --- | --- | --- |
| The relay | 14.9, 0.32 | 4.2 | 2.0, 0.29 |
| All at once, the default slice | 14.7, 0.37 | 10.4 | 1.4, 0.32 |
| 1 ms | 15.0, 0.36 | 8.2 | 3.9, 0.79 |
| **0.5 ms** | 15.0, 1.8 | 7.2 | 6.7, 4.1 |
| 0.25 ms | 14.3, 4.1 | 9.7 | 8.6, 8.9 |

0.5 ms is the most speed that keeps the p99 under 5 ms. I suppose that shorter slices run out inside
the gate; I did not trace that. A resume of 64 vCPUs now takes 0.7 ms instead of 0.07.

What failed:

| Tried | Result |
| --- | --- |
| A relay in which the first vCPU wakes all the rest, or the opener wakes four | The worst guest still lost 11 to 50%. |
| All at once without `SCHED_BATCH` | Pause p99 of 3.8 ms for six guests, against 0.35 (Linux 7.3). |
| Turns of 50 or 100 µs | 60% more context switches at 50, and no clear gain from either. |
| Answering a pause while a preempted vCPU is frozen inside | Only reasoned about. It would have to finish its write under the hold before a snapshot or a move. |

`storm.toml`'s p99 is still above 5 ms. The wait for the vCPUs alone has a p99 of 5.5 to 6.3 ms among
the stops that find one inside. Client, controller and host each spend about 0.2 ms
of CPU on a call, with no hot spot, and queue behind each other.
