# Why wake-ups took milliseconds

## The problem

`night.toml` had blackouts of 21 to 43 ms for some 3 ms of work, a pause in `giant.toml` took up to
60 ms, and pausing 64 busy vCPUs had a p99 of 13 ms. All were put down to a busy scheduler.

I recorded `sched_waking` and `sched_switch` with `perf`, and added up for each kind of thread how
long it waited for a core, and what ran there meanwhile. Unless it says otherwise, the machine was a
quiet 32-core AMD EPYC virtual machine with Linux 6.18, and the code that of commit 84649e3.

## What the waits were

| In `night.toml` | From being woken to running: p50, p99 and worst, ms | Blocked in the kernel: worst, ms |
| --- | --- | --- |
| Host daemons' workers | 0.04, 0.58, 6 | 19 |
| Guests' control threads | 0.04, 0.54, 8 | |
| Page threads | 0.05, 0.70, 12 | **61** |
| The ledger's writer | 0.04, 0.49, 1 | 13 |

So the guess was mostly wrong: a wake-up is quick. The milliseconds had four other causes.

| Cause | How I knew | What was done |
| --- | --- | --- |
| The virtual machine's own host kept its cores waiting. | With no steal time, the unchanged gate paused 64 busy vCPUs with a p99 of 1.0 ms, and `night` had worst blackouts of 9.7 and 11.5 ms. | Nothing can be. A tail that is measured with steal time says little. |
| The ledger's sync | With the lab on tmpfs, the median blackout was 4.3 ms instead of 5.2 to 6.4. | The handoff no longer waits for that disk. |
| Growing the table of descriptors | One in a hundred of the page threads' waits in the kernel lasted about 50 ms, in `storm` too. A process with several threads waits for an RCU grace period when its table doubles, and streams open many descriptors at once. I did not catch the stack. | Daemons grow the table before they have threads. No page thread was blocked for over 13 ms in the next trace, on another kernel. |
| Daemons wait behind each other | In `storm`, a controller's long waits were behind its own threads, while other cores ran only vCPUs. When no core is idle, Linux wakes a thread where it last ran. | Only `SCHED_IDLE` changes that: see [gate.md](gate.md). |

## Hints that were tried

| Hint | Result | Kept |
| --- | --- | --- |
| A 0.1 ms slice for control threads | Pausing 64 busy vCPUs: p50 0.61 ms against 0.76. `giant`'s worst pause: 7.7 ms against 15, in one run each. No clear change in `storm` or `night`. | Yes |
| A 0.5 ms slice for page threads | `night`'s `ratio` was 1.08 and 1.07, against 1.06 and 1.07. | No |
| 0.5 ms of timer slack for vCPUs | `night`'s engine used 78 and 80 CPU seconds against 84 and 85, presumably since fewer interrupts break into it. | Yes |
| A host daemon on one thread | `storm`'s p99 was 17 and 22 ms against 10 and 12. `crowd` used 2% less CPU, on a shared machine. | No |
| Controllers on 4 or 8 workers | `storm`'s p99 was 10 and 12 ms with 4, and 6.9 and 7.7 with 8. But a saturated machine is shared by thread, and `crowd` did worse with fewer. | No |
| `SCHED_BATCH` for page threads | Not built: on a limited link, a page thread that wakes late loses rate for good. | No |

## Wake-ups that did nothing

In a profile of `crowd.toml` on a shared machine, a sleep and wake-up cost a vCPU about 23 µs, so their number matters more
than the code between them. These were removed together, and not measured one by one:

- A unix socket tells its *sender* that there is room whenever the peer reads. That woke the daemon
  a second time for each call, and a lane's thread for each reply.
- A small guest started two threads that had almost nothing to do.
- An incoming copy dropped its start-up code twice, and faulted some back in during the blackout.
- The TLS library seeded itself from the CPU's jitter, for 30 ms in every daemon and command.

Starting the one large program takes 1.9 ms of CPU, against 0.6 for `/bin/true`. A second, small
program or a forking parent could save at most that difference, so neither was built.
