# Whole nights on many machines, before 0.5.0

`scenarios/fleet.toml` empties 3,000 of 6,000 hosts: 45,000 real guest processes of 4 MiB move, at most
5,000 at a time, under 10,000 pauses a second. Every page crosses a real network. **The night takes 2.5 to 2.7 times
its floor, and many pauses are refused, because eight controllers cannot keep up.** Without faults the promises held. The one run with faults
**failed its check**. [control-plane.md](../testing/swarm/README.md) has larger, simulated fleets.

## The full night

87 virtual machines of 8 AMD EPYC cores and 32 GiB: one for the run, three for etcd 3.4.23, eight for controllers, and 75
with 80 hosts each. They reach each other through tunnels that use their own cores, and their processors can differ in speed by a
factor of two. Version 0.3.0, built without LTO, with a new seed for each run. Run 1 came before the last change to the controller.

| | Run 1 | Run 2 | Aim | Links of 100 Mb/s | Faults |
| --- | --- | --- | --- | --- | --- |
| Promises broken, with the vCPUs' records | 0 | 0 | 0 | 0 | **3 reported**, see below |
| Guests moved, left, lost | 45,000, 0, 0 | 45,000, 0, 0 | | 45,000, 0, 0 | 42,922, 0, 2,078 |
| Drain | 61.4 s | 56.8 s | | 40.8 s | **96.3 s** |
| `ratio`, to a floor of 22.7 s | **2.71** | **2.51** | 1.2 | | |
| `peak_in_flight` | **4,995** | 5,000 | 5,000 | 2,119 | 4,607 |
| Migrations aborted | **54** | 18 | under 45 | 2 | 4,543 |
| Hosts falsely called silent | 0 | 0 | 0 | 0 | 0 |
| Blackout: p50, p99, max, in ms | 14, **146**, 651 | 15, **173**, 613 | 30, 100 | 14, 125, 412 | 14, 125, 22,228 |
| Pause: p50, p99, max, in ms | 17, 1,453, 1,487 | 21, 1,453, 1,523 | max 2,000 | 32, 1,469, 1,775 | 147, 1,563, 1,815 |
| Pauses refused | **27%** | **16%** | 0.1% | **48%** | 46% |

Bold figures miss their aims. Blackouts are the sources' upper bounds, since the machines share no clock.

**The controllers are the limit.** Each applies every move's writes under the one lock that pauses also need, and their views fell up
to a second behind. Most host machines were over half idle. Pauses then wait, and the run's own client [refuses](../docs/api.md#when-commands-back-up) further
ones: that was half of run 2's refusals. Most of the rest were `unreachable`.

**With links of 100 Mb/s**, each source machine's uplink carried 2.4 Gb/s of plain TCP, all at once. That allows 15 s, so the drain took
**2.7** times as long, where the aim is 1.25. The controllers were the limit here too.

**The faults** came about 11 s into the drain. etcd's leader, a controller and three machines lost power for good, and eight
more machines were cut off for 20 s. Every living host was empty after 96 s, where the aim is 53. The lost guests were on the dead machines.
One guest stalled for over 2 s: its destination was cut off, and it stood for 22 s.

**The checker reported P1 and P4 broken in that run**, for one guest that got 80,000 calls. The run repeated 227 of its commands 45 to 89 s after
an unknown outcome, and they were refused. The likely cause is that a guest of 0.3.0 [recognised only 32,768 commands](bugs/old-repeat-acts-again-on-a-hot-guest.md), and refused older repeats as stale. The checker does not allow for that:
it takes such a refusal to mean that the first try did nothing. With those 227 replies read as unknown, it finds nothing. The checker is unchanged, and the run was not repeated.

## A quarter, with a sick control plane

`fleet.toml` with a quarter of its hosts, seats and storm: 11,250 guests, on 19 such machines with 79 hosts each. etcd's members
and four controllers had machines of 4 cores. Each fault began about 4 s into the drain. The rounds ran in turn, on three
successive builds, and only the third has all the changes to the control plane. No promise broke in any run, by the vCPUs' records.

| Fault | Drain, in rounds 1, 2, 3 | Aborted | Stall p99, in ms | Longest stall |
| --- | --- | --- | --- | --- |
| None | 31.0, 31.4, 33.6 s | 36, 8, 10 | 241, 171, 188 | 544 ms |
| The disk of etcd's leader does 40 operations a second, for 25 s | 41.5, 34.8, 36.3 s | 76, 4, 7 | 287, 120, 180 | 706 ms |
| A controller is cut off from etcd, for 25 s | 32.2, 34.9, 33.0 s | 44, 11, 22 | 256, 173, 215 | 553 ms |
| A controller is behind 200 ms of delay, for 25 s | 30.1, 31.2, 32.3 s | 45, 6, 5 | 235, 155, 172 | 422 ms |
| All controllers and etcd lose power, for about 9 s | 52.8, 51.3, 50.6 s | 1,156, 1,030, 1,207 | 228, 168, 208 | 595 ms |

A sick node should cost at most 3 s and 11 aborts. In round 3 each kept the time, and the cut controller missed the aborts. The power
cut should cost 12 s, and cost 17 to 22: a new ledger aborts every copy in flight, and they are made again. It stalled no guest.

Without a fault, `ratio` is 1.37 to 1.48 and the blackout's p50 is 19 to 30 ms. Those aborts are final pauses that overran on busy machines. Round 1 had an earlier copy scheduler.

## On one machine

Except for the crowd, these ran on 32-core AMD EPYC virtual machines, with version 0.2.1 or a commit shortly before it, and were not repeated with 0.3.0.

### A crowd on one machine

```sh
stillpoint lab run scenarios/crowd.toml --ledger etcd --controllers 3
```

This puts 400 hosts, the control plane and the storm's client on one machine, which the lab
[divides among them](../testing/lab/README.md#starting-a-lab). **The promises hold, and the aims are missed**, since the hosts' cores are saturated. These are three runs
of each build, in turn, on 32 AMD EPYC cores:

| | `ratio` | Aborts | Pauses refused | Blackout p99 | `engine_cpu_s` |
| --- | --- | --- | --- | --- | --- |
| Aim | 1.3 | 0 | 0.1% | | 98 |
| This version | 2.47 to **2.82** | 0 to **2** | 4.0 to **8.5%** | 158 to 187 ms | 237 to **267** |
| 0.4.0 | 3.03 to 3.25 | 4 to 5 | 7.0 to 8.3% | 164 to 175 ms | 293 to 301 |

Pauses are [refused](../docs/api.md#when-commands-back-up) when commands back up, so that a shortage of CPU breaks no promise.
The journal says [where the time goes](cold-wake-ups.md).

### An overloaded controller

`fleet.toml` with 840 hosts and 700 seats, attached to a lab with two controllers. One is confined to a single core, and the
other is killed 8 s into the drain, as in `testing/bench/survivor.py --one-core --pauses N`. One run each, and none that ended broke a promise.

| Pauses a second | Version | `ratio` | Stall p99 | Pause p50, max | Pauses refused |
| --- | --- | --- | --- | --- | --- |
| 1,500 | 0.2.0 | 1.15 | 207 ms | 7, 191 ms | 0 |
| | 0.2.1 | 1.18 | 102 ms | 2, 325 ms | 0 |
| 2,500 | 0.2.0 | 1.29 | 485 ms | 23, 853 ms | 0 |
| | 0.2.1 | 1.29 | 108 ms | 124, 851 ms | 10% |
| 5,000 | 0.2.0 | A third had moved after 138 s | | | |
| | 0.2.1 | 2.03 | 69 ms | 2, 1,475 ms | 68% |

A survivor can also be short of bandwidth. At 2,500 pauses a second it sends about 150 Mb/s, of which 60 are the run's
fetches of snapshots, which [yield](../docs/backup.md). In three runs of `testing/bench/survivor.py --mbit 55` on the slower machine, `ratio` was
1.50 to 1.81, the stalls' p99 **0.5 to 2.1 s**, and 2 to 3% of the pauses were refused. Size each controller for the load that it inherits.
