# What a byte costs

## The problem

The first whole runs on a quiet machine moved `night` at 1.11 to 1.18 times the floor, with pauses of 32 ms at the 99th percentile, and `giant` at 32 Gb/s against a target of 80. The engine used 3.4 to 4.8 CPU seconds a GB.

## What was found, worst first

| Finding | How it showed | Change |
| --- | --- | --- |
| In most drains the first attempt began 250 ms late: 6% of `night`. | `drain_s` minus the time from the first page to the last exit was either 0.04 s or 0.28 s. I first blamed the threads that fault memory in, but it stayed with those switched off. | The planner had met the drain's own cordon being written, and slept. It is now woken when that write ends. |
| The vCPUs' low priority did nothing. | Each guest had its own session, and with `sched_autogroup_enabled` each session is a scheduling group of equal weight. All of a lab's daemons shared one. | Guests stay in their daemon's session. `storm` went from 1.32 to 1.15, and its pauses from 64 to 23 ms (one run each, on two machines, with vCPUs at nice 19 in the second). |
| Memory that the machine's own hypervisor has not backed yet costs 3 CPU seconds a GiB to touch, and 0.1 after that. | 64% of all samples were in clearing pages. | None is possible. The first `night` on a fresh machine took 1.22 times the floor, and the next 1.05. |
| Six workers capped a daemon at about 34 Gb/s. | Below. | A fast stream has its own thread. |
| `night`'s longest blackouts are the ledger's flush, behind a snapshot's on the same disk. | The handoff's part reached 41 to 79 ms, and 8 to 12 ms with the lab on tmpfs. | Snapshots are flushed every 4 MiB. The longest stall of a run went from 44 to 84 ms to 13 to 43 ms, on another machine. |

## Threads or workers

Measured with the copy as of commit a544e87, which has every rival behind a `TRY_*` variable, with `stillpoint lab run scenarios/NAME.toml --json` on a quiet 32-core AMD EPYC virtual machine (AVX2, no AVX-512) whose memory had been touched once. Each number is one run; where there are several, all are given.

| Scenario | Streams run on | Result | `pause_executing_ms.p99` | Engine CPU, s |
| --- | --- | --- | --- | --- |
| `night` | Workers (`TRY_THREADS_FROM=99`) | `ratio` 1.053 | 13.0 | 80 |
| `night` | Threads | `ratio` 1.049, 1.052, 1.053 | 8.1, 13.1, 10.6 | 87, 86, 87 |
| `giant` at 8 GiB | Workers, 8 streams | 33.6 Gb/s | 5.2 | 23 |
| `giant` at 8 GiB | Threads, 8 streams | 35.8 Gb/s | 5.6 | 24 |
| `giant` at 8 GiB | Threads, 16 streams | 56.1 Gb/s | 5.2 | 27 |

I built the threads to shorten pauses. On an earlier machine, whose own host was busy, they halved the 99th percentile (14 against 29 ms). On this one they did not, and they cost 8% more CPU, since each wakeup passes through a worker. They stay because they lift the cap of six cores without making an idle daemon larger.

## What is left

`perf` on `giant` with 12 streams, in shares of the engine's samples, before the guest's lanes were reduced to one copy:

| Work | Share |
| --- | --- |
| Copies between guest memory and the lanes' buffers, and the checksum | 12% |
| Clearing the destination's new pages | 9% |
| AES-GCM | 15% |
| Copies inside rustls | 11% |
| Copies into and out of sockets | 8% |
| TCP, and waking threads, which in a virtual machine costs an exit | most of the rest |

Tried without gain: Reno in place of BBR with a larger unsent queue (`night`, on the busy machine), and batches of 64 pages to stay in cache (28 against 36 Gb/s, since each batch costs four wakeups).

Not built: a TLS record layer of our own on keys taken from rustls, which would save at most the 11%, for cryptographic code that we would have to keep. Kernel TLS is not in this kernel.

## A second look: whose reactor, and how many wake-ups

The threads above still waited through the daemon's runtime: a worker's `epoll_wait`, and then a futex. Now each stream has a runtime of its own, an accepted socket is registered again with it, and `SO_RCVLOWAT` keeps the receiver asleep until half a batch is there. Up to three streams of a copy have their alarms set, and whichever wakes first lets the others go, so one late thread costs no rate. Packing a whole batch at once replaced a frame for each slice.

These landed together with a handoff that needs no flush and with lanes that wake once a call, so the gains in [earlier-scenarios.md](earlier-scenarios.md) are not theirs alone.

**Where the rest goes.** The same move of 3.9 GB cost 1.0 CPU seconds a GB with everything on one core, 1.6 on four and 2.4 to 2.7 on all 32 (AVX-512 machine, one or two runs each). So more than half of a byte's cost is in crossing between cores, and in sharing a physical core. It shows as `memmove` (24% of the page threads) and as the kernel clearing socket buffers (15%), since those touch a cache line first. AES-GCM is 14%. I had read the `memmove` as rustls's copies, which a record layer of our own would remove. Most of that time would only move to the cipher.

**Settings that were tried**, in commit d5aaf72, on that machine with compilers running at idle priority. One run each unless more are given.

| Setting | `giant` at 12 GiB, Gb/s | `night` on 22 cores: ratio, worst blackout in ms |
| --- | --- | --- |
| As shipped | 96, 93, 92 | 1.033, 4.2; 1.031, 4.6; 1.027, 4.8 |
| Reno in place of BBR | 102, 103 | 1.027, 3.8; 1.025, 4.6 |
| Reno, and waking for a whole batch | 100 | 1.075, 3.3 |
| Reno, and batches of 128 or 64 pages | 99, 81 | |
| Reno, and 16 or 28 streams | 98, 98 | |
| One runtime thread, and four streams | | 1.030, 8.3 |
| One runtime thread, and slices of 430 KiB | | 1.031, 4.9 |
| One runtime thread, and a time slice of 0.3 ms for page threads | | 1.031, 15.3 |
| One runtime thread, and later copies wait for the first | | 1.073, 3.8 |

Reno is 8% faster on loopback, and does not ship: it would override the administrator's choice on a real network, where that matters more. The rate stops near 100 Gb/s whatever the number of streams, so I take that for the memory's limit.

**Workers.** A host's runtime had five, which wake each other to look for work. With 400 small hosts on a Zen 3 machine, `crowd` took 2.37 to 3.03 times the floor with five and 2.25 to 2.40 with one thread (three runs each, in turn). In `night` one thread lengthened the pauses (p99 14 against 7 ms, one run each). So a host has one worker for each 2 GiB that it offers, and at most five.

## A third look: half of what 0.2.1 costs

The aim was half of 0.2.1's `engine_cpu_s` in `night`. It was missed, and nothing below is shipped.

`perf` on `night` with three hosts, on warm memory and 8 cores with AVX-512, counted 17 CPU seconds for 5.5 GB:

| Work | Seconds | What would remove it |
| --- | --- | --- |
| The storm, its snapshots and the run's polls | 4.5 | Nothing in the copy |
| TCP and wake-ups, in page threads | 4.6 | Fewer wake-ups, for perhaps two thirds |
| Lanes | 3.2 | Their copies run at about 8 GB/s, near one core's limit. The rest is wake-ups. |
| The streams' own code, and allocation | 2.2 | Fewer turns |
| AES-GCM; rustls's copies | 1.1; 0.9 | A record layer of our own, for the second |
| Clearing new pages; the guests' control threads | 0.5; 0.7 | Nothing |

I estimate the floor at 9 of those 17 seconds, so half would need every avoidable cost gone.

Commit 7033404 has these trials behind `TRY_*` variables. They are three runs each of `night`, in turn, on 32 quiet cores with AVX2, before the delay governor.

| Variant | Engine CPU, s | Ratio |
| --- | --- | --- |
| 0.2.1 | 78 to 80 | 1.042 to 1.060 |
| Unchanged, with up to six streams | 80 to 83 | 1.041 to 1.062 |
| A lane's thread runs on its stream's core | 77 to 81 | 1.043 to 1.052 |
| Two streams | 69 to 73 | 1.133 to 1.156 |
| Both | 60 to 62 | 1.080 to 1.095 |
| Three streams on their lanes' cores, with batches of 128 pages | 69 to 75 | 1.063 to 1.075 |
| The allocator keeps large blocks | 78 to 87 | 1.043 to 1.044 |
| The dirty log is read every 20 ms | 81 to 89 | 1.035 to 1.048 |
| Three streams on their lanes' cores, with the last two | 66 to 70 | 1.048 to 1.064 |

I expected the shared core to save a third by itself. It saves a sixth, and only with few streams, which then cannot fill the link.
Drain time counts for more than CPU. Streams that sleep until the link runs dry might give both, and were not built.
