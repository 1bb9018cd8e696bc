# A crowd on one machine: late pauses, and admitting less

`crowd.toml` puts 400 hosts, three controllers, etcd and a client that makes 7,000 calls a second on one
machine. At fa9bd5b it broke P1 there, with pauses of over 3 s although the client gives up after 1.45 s.
Unless a row says otherwise, the figures are single runs on a 32-core virtual machine on which other work
ran at a lower priority. [earlier-fleets.md](earlier-fleets.md) has the current ones.

## Why pauses were late

That the client was starved had only been inferred. To test it, I held everything else still and changed
the client's priority alone, at fa9bd5b on 14 cores:

| The client | Its threads ran, and waited to run | Slowest pause |
| --- | --- | --- |
| Like every other process | 12 s, 81 s | 7.8 s |
| At nice -15 | 40 s, 46 s | 1.47 s |

So the time passes in the client. But no thread waits 6 s for a core. Linux shares CPU by thread, and beside
some 200 runnable threads of hosts the client got 0.6 of a core where its calls needed 1.2. Calls keep
falling due, so its queue of tasks grows, and the timer that ends a call waits in that same queue. Lateness
is therefore not bounded by any margin: it grows for as long as the shortage lasts.

| Option | Result |
| --- | --- |
| Shorter time slices for client, controllers and etcd (`sched_setattr`) | No gain. A slice decides when a thread runs, not how much. |
| Fewer workers: 1 in a host, 4 in a controller and the client | 7% less CPU, but the slowest pause went from 0.42 to 1.37 s. Fewer threads get a smaller share. |
| Start a crowded lab's hosts at a niceness (d778d2f) | **Kept**, since in a fleet the others have machines of their own. It only moves the edge: on 8 cores a pause still took 7.0 s. |
| The client refuses new pauses while its own timer is over 100 ms late and over 128 commands are under way (44e6ee4) | **Kept.** On 8 cores the slowest pause took 1.67 s, and 23% were refused with `overloaded`. |
| Refuse by the number of commands alone | Not built: it would refuse a burst on an idle machine. |
| A thread of its own for deadlines | Not built: the caller's task would still wait in the queue to hear of it. |

The niceness changes the conditions of the measurement, so the docs also give runs without it. On the same 14
cores as above and with equal priorities, the slowest pause at 3b8ff76 took 0.87 s.

## Should the engine admit fewer moves?

Each source kept three attempts recorded. When CPU is short the first cannot fill the link, so the others
began too. Changing only the scenario's `max_in_flight`, at 7577a69 without LTO:

| Limit | Most sending | `ratio` | Stall p99 | Slowest pause |
| --- | --- | --- | --- | --- |
| 5,000 (at 8eba1e8) | 597 | 2.12 | 199 ms | 418 ms |
| 200, one for each source | 200 | 2.00 | 48 ms | 150 ms |
| 130 | 130 | 2.49 | 27 ms | 47 ms |
| 90 | 90 | 3.44 | 18 ms | 25 ms |

Up to one for each source, admitting less costs nothing. Below that it trades the drain for the stalls.

| Option | Result |
| --- | --- |
| On the host, later copies wait while the first can fill the link (36818e1) | Kept, but not enough: the next copy still starts the moment that it can, so the machine never has slack. |
| A window for the drain that halves when final pauses overrun | Not built. A fleet's hosts do not share CPU, so one sick host would slow all the others. And it reacts only after the first stalls, which are already over 1% of a short drain. |
| Let a source queue once its own handoffs have been quick | Not built at first: I expected it to open the queues until the stalls came back. See [below](#a-queue-after-a-quick-handoff). |
| **No queue behind a copy of 250 ms or more on a link under 1 Gb/s** (1dbab9c) | A source then asks for more only as fast as it and the controllers get through their work. Nothing has to be measured. |

| Two runs each, with LTO | `ratio` | Stall p99 | `ratio` at a tenth of the size |
| --- | --- | --- | --- |
| A queue of three (da60d1b) | 1.40, 1.57 | 153, 203 ms | 1.02, in one earlier run |
| None | 1.61, 1.49 | 44, 39 ms | 1.13, 1.12 |

The last column is the price. With CPU to spare, the link idles for about 30 ms between two guests. That is a
tenth for a guest of 4 MiB, and nothing for a real one.

## Where the CPU goes

A move cost about 100 ms at first, and 57 would fit a ratio of 1.2. The profile has no hot spot: encryption
was 2% of the hosts' time, and most of the rest is threads waking with cold caches. With LTO at 5ac7412 it was
67 ms: hosts 46% of the machine, guest processes 20%, controllers 12%, etcd 5% and the client 3%.

I expected the storm and the ledger to hold the ratio up. They do not (908e2b6, with a queue of three):

| Change | `ratio` | CPU of controllers, etcd | Pause p99 |
| --- | --- | --- | --- |
| None | 1.54, 1.60 | 26, 13 s | 88, 85 ms |
| No storm at all | 1.52 | 14, 16 s | |
| etcd with `GOMAXPROCS=4 GOGC=400` | 1.68 | 28, 11 s | 94 ms |
| The same, and 8 workers in controllers and client | 1.62 | 19, 11 s | 219 ms |
| The same with 4 workers, and 10 ms between requests to etcd | 1.52 | 16, 8 s | 244 ms |

None was kept. The run's polling of the drain is every 100 ms until the last two guests of each host; it and
the listing of migrations cost the client 0.1 s in all, so they were left alone too.

## Idle cores beside queued threads

The ratio stayed near 2 although the sum of everyone's CPU time allowed much less. Sampling the cores showed why:
about a quarter of them were idle while some 500 threads were runnable on the others. I infer that the
[raised priority](fleet-bottlenecks.md#figures-that-did-not-repeat) acted through this too.

| Two runs each, while the machine's host took 2 to 8% | `ratio` |
| --- | --- |
| Left to Linux | 2.59, 2.87 |
| Each host and its guests pinned to one core | 2.29, 2.18 |
| **And separate cores for the controllers and etcd** (5a11259) | 1.97, 1.91 |

With 5, 6 and 7 of 32 cores for those, the stalls' p99 was 70 to 79, 57, and 44 to 50 ms, so they get a fifth. This
changes the lab and not the engine. A fleet's nodes have their own processors anyway.

## Fewer rounds

A 4 MiB guest took 6.6 rounds, most of them a few pages long, and each wakes threads in four processes. Some ran
only while the copy waited for the ledger. Others chased a rest of 0.5 ms, which is one page at 100 Mb/s. Now
(0562252) a long copy asks the ledger while its last batches cross, keeps the link through its handoff, reads the
dirty log less often, and stops when a round was mostly waiting. That leaves 3.0 rounds.

At 20 Mb/s, longer batches (249f693) and letting a handoff's small frames pass the next copy's paced bytes (830b294)
followed. With all of these, a tenth of `fleet.toml` went from 4.9 rounds to 3.4, and its stalls from 24 and 83 ms
(p50, p99) to 11 and 44.

## A queue after a quick handoff

0.3.0 [always queues one](idle-links.md#always-one-queued).

With CPU to spare, having no queue cost a tenth. One queued guest, allowed only while the source's last blackout was
within 5% of the limit (e31c408), took a tenth of the crowd from 1.14 to 1.05. Queueing more eagerly buys nothing at
full size. Three runs each, in turn, while the machine was in a slow spell:

| One is queued | `ratio` | Stall p99, ms |
| --- | --- | --- |
| **After a blackout within 5% of the limit** | 1.47, 1.56, 1.51 | 45, 39, 36 |
| Within 10% | 1.55, 1.62, 1.58 | 60, 62, 54 |
| Within 10%, and before the first handoff | 1.46, 1.69, 1.67 | 52, 69, 70 |
| Always | 1.36, 1.62, 1.57 | 51, 84, 78 |

The other three differ only in `QUICK_SHARE` and the flag's first value, and were not committed. The flag follows the last record that the
view applied, so reloading the ledger can set it from an older move. That costs one move's queue at most.

## What gained nothing

Each was tried and dropped: longer time slices or `SCHED_BATCH` for the daemons, fewer workers, no address
randomisation, skipping the flush of the host's notes, queueing the next guest at the grant, 8 ms between requests to
etcd, and its `GOGC`. Fat LTO gained 5% at most, for a build of six minutes.

## What is left

The ratio follows the speed of the machine. The engine took 93 s of CPU and 1.17 times the floor, and some ten minutes
later, built with the switches for the queue's table above, 131 s and 1.56. At 1.35 the cores were 80% busy. The kernel's pacing timers are 11 or 12% of the
machine, and the limit on bursts needs them. All sources also start together, so their first move takes about 540 ms
instead of 340, and their next few handoffs are too slow to earn a queue.
