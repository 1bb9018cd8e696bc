# A crowd pays for wake-ups, and not for code

## The problem

After [the last cuts](cheap-stops-and-moves.md), `crowd` still took 2.8 to 3.2 times its floor. The aim is 1.3, with 80 to 98 CPU seconds.

I profiled a quarter of it on 8 cores of a Xeon, kernel included. No symbol had over 4%. These are the shares of the engine and its guests:

| Hosts' runtimes | Page threads | Controllers | etcd | Guests' control threads, start and end | Lanes | Disk threads | vCPUs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32% | 20% | 16% | 10% | 10% | 6% | 4% | 3% |

A message cost its host about 100 µs. A vCPU that woke spent about 1 µs in each trivial wrapper of libc. So I infer that the time goes to cold
caches and page tables, since thousands of processes take turns. The machine has no counters to confirm that.

## The roofline

| Estimated from the profile | For 3,000 moves in 5.9 s |
| --- | --- |
| The bytes: 3.6 MiB a move, at about 5 ms | 15 s |
| The storm: 17,700 pauses, each with its resume 13 messages on hosts and 0.8 ms on a controller | 36 s |
| The ledger and the controllers, at about 8 ms a move | 24 s |

That is 75 s before a process starts, a handshake is made or a note is written. The aim needs cheaper messages, or a storm that is not durable.

## What was tried

The machine was busy, and one build's runs differed by half. So two builds ran side by side on the same cores, each with a tenth of `crowd`.

| Change | Engine's CPU | Verdict |
| --- | --- | --- |
| Batches of 32 ms, each in one turn, on a path that has shown no queue or loss for 0.1 s. A command's answer brings its guest's state. A call for stops looks only at its own copies. Notes are encoded once. | -12%, one pair | Kept. They were not timed apart. |
| On such a path, fewer pings, and turns that grow beside a slow final pause. No threads for a slow link's streams, nor a worker for a small host. | Not timed apart | Kept. A drain's move starts 3.5 threads, where it started 6. |
| The program's text on huge pages | -8%, -6%; with the heap too, -6% | Dropped. A daemon's resident size then shows as 57 MB, and it depends on how the file got into the cache. |
| Larger caches in `malloc`, which takes a tenth | -3%, 0% | Dropped. |
| Time slices of 1 ms for daemons | +4%, -1% | Dropped. |
| A log for arrivals and departures | At most -3%, by the profile | Not built. It would save 2 of a drain's 6 flushes a move, and 0.4.0 could not read it. |
| Resuming TLS sessions | At most -3%, by the profile | Not built. A source seldom meets a destination twice. |

Long batches had [failed twice](governor.md#what-loopback-lost), because the governor got too few readings. Now the governor itself says when a path is clear, and one
bad reading ends that. The price: a cut on a clear path wastes up to 192 pages and not 64, and a first loss in a final pause is noticed after 10 ms and not 1.

## Measured

Release builds on 32 AMD EPYC cores that ran nothing else, in turn, after a warm-up each. `crowd` ran on etcd with three controllers.

| Scenario | Build | Ratio | Aborts | Refused, % | Pause p50, ms | Pause p99, ms | Engine CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `crowd` | 0.4.0 | 3.03, 3.25, 3.22 | 5, 5, 4 | 8.3, 7.0, 7.6 | 152, 86, 140 | 1181, 1182, 1192 | 297, 293, 301 |
| | Now | 2.82, 2.65, 2.47 | 2, 1, 0 | 8.5, 6.0, 4.0 | 136, 119, 128 | 906, 936, 720 | 267, 238, 237 |
| `hot-guest` | Now | 1.01, 1.02, 1.02 | 0 | 0 | 25, 21, 17 | 165, 67, 33 | 99, 100, 102 |

Of `crowd`'s CPU, the hosts' daemons had 152 to 176 s, the controllers 29 to 33 and etcd 17 to 19. **The aim is missed by far.**

## Two changes that cost something

**A resume waits for two neighbours, as a stop does.** With one, the hold came back if that one died with the host. No cheaper cure exists: a fact
that is to outlive two machines must be on three. A pause and its resume now make four calls and not three.

**A guest's process has at most 16 pauses at a time.** A flood used to queue in its socket, where a pause that ran out of time had an unknown
outcome. The others now wait in the daemon, which refuses them while it still can.

## Wrong guesses

- That a move itself made 14 flushes. Ten of a single `migrate`'s put its request's id on five disks. A drain's move makes 6: four for the two hosts' notes, and two for stops.
- That page tables were most of the cold cost. Huge pages gave under a tenth.
- That the full size had some cost that grows with the fleet. With 400 hosts the profile has the same shape.

## The roofline, measured

A quarter of `crowd` ran on 8 AMD EPYC cores of a busy machine, with etcd and three controllers, in a release build without LTO. Its floor is 4.53 s for 750 moves.

| Storm | Ratio | Pauses | Refused, % | Engine CPU, s |
| --- | --- | --- | --- | --- |
| None | 2.07, 1.82 | | | 44, 49 |
| A third | 2.43, 3.23 | 2,752, 3,664 | 0, 0.2 | 57, 67 |
| Whole | 3.05, 2.83 | 10,352, 9,618 | 0.5, 0.5 | 79, 74 |

So a move costs about 62 ms, and a pause with its resume 3 ms. The storm takes 2.3 cores for as long as the drain lasts, and the guests' vCPUs a third of one.
That leaves 5.4 cores for 46 s of moves: **a ratio of 1.9 with no core ever idle**, and 1.3 with no storm at all. No schedule reaches the aim on one such
machine. A move and a pause would both have to cost a quarter less, and all cores be busy, where about 6 of the 8 are.

That is why letting a host rest before its next copy was not built. Eight workers for a controller's API, in place of two, gained nothing: 3.07 and 3.26
against 3.18 and 2.84, with 2.0 and 2.2% refused against 1.6 and 0.4.
