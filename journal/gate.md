# How vCPUs leave the gate, and how they come back

## The problem

A pause is answered only when no vCPU is in guest code. With more busy vCPUs than cores, most of
them are preempted at any moment. If they are preempted *inside* guest code, the pause waits until
the scheduler has given each a turn. QEMU's `stop` takes over 100 ms at p99 for that reason.

The gate is one atomic word that holds what it admits and how many vCPUs are inside. A pause waits
for that count, not for each thread, so a vCPU that is asleep or preempted outside costs it nothing.
The questions were how to make sure that vCPUs are outside, and how to wake them.

The first variants are in commit 1dc319f, behind an environment variable. The figures are from
`cargo bench -p stillpoint-guest -- gate` on a quiet 32-core AMD EPYC virtual machine with Linux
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

An unpaced guest still gets only a tenth of its speed on a host with no core to spare.
