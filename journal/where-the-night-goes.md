# Where the full night's time goes

**Question.** `fleet.toml` has 45,000 guests, which do not fit one machine. At that size, what do the machines do until 90% of the sources are empty,
and why are the last ones last? The only earlier run of 0.5.1 did not measure the machines' disks, links or run queues. The smallest cluster that has
carried this night is 87 machines of 8 cores, and the same size keeps the runs comparable.

**Method.** One run of 0.5.1 (a9837569), seed 6101, on virtual machines that other tenants share: a client, three for etcd, eight controllers, and 75 with 80 hosts each.
`testing/bench/usage.py` sampled each machine, and `where_time_goes.py` made the tables. No promise broke; the vCPUs' own records were not kept.

## The table

**The drain took 89.6 s. The limit is 22.7 s,** so the ratio is 3.95. The limit is one source's 56.6 MB of non-zero memory over its link of 20 Mb/s.
CPU is no tighter limit: a machine of sources that lost no time to others computed for 33 to 45% of its 8 cores.

| Seconds until | Half the sources | 90% | The last |
| --- | --- | --- | --- |
| Its first move is recorded | 1.1 | 1.5 | 1.8 |
| Its first page is sent | 1.3 | 1.8 | 3.7 |
| Its first move commits | 4.0 | 6.2 | 44.9 |
| Its last move commits | 26.7 | 45.7 | 88.7 |

**The long tail is 43 s,** about half of the night.

| Single requests | Typical | The slowest 1% |
| --- | --- | --- |
| A pause, of 896,000; 15.7% were refused, nearly all as `overloaded` | 30 ms | 578 ms |
| A blackout | 38 ms | 401 ms |
| A move that commits | 2.8 s | 9.3 s |

| A source's mean | Awaits a plan, s | Awaits its destination, s | Copies, s | Between copies, s | Sends, MB | Aborts |
| --- | --- | --- | --- | --- | --- | --- |
| The first 90% | 1.0 | 0.2 | 26.1 | 1.0 | 58.0 | 0.2 |
| The tail | 1.1 | 0.7 | 54.0 | 2.9 | 68.8 | 4.5 |
| The last 1% | 1.5 | 1.1 | 74.9 | 5.0 | 73.1 | 6.2 |

| Machines' mean, in the first 45.7 s | Computing | Taken by other tenants | Idle | Runnable threads | Disk busy | Sending, Mb/s |
| --- | --- | --- | --- | --- | --- | --- |
| Sources (37) | 31% | 13% | 56% | 25 | 23% | 823 |
| Destinations (37) | 39% | 17% | 44% | 26 | 19% | 31 |
| Controllers (8) | 36% | 16% | 48% | 7 | 1% | 57 |
| etcd (3) | 24% | 5% | 71% | 4 | 20% | 178 |
| The client | 46% | 27% | 27% | 10 | 0% | 79 |

One more machine had both sources and destinations. The cards' counters of received bytes missed the tunnels' traffic, so they are left out.
Most sources were done after 27 s, and idled for the rest of that window. Until then, their machines sent about 1,350 of their 1,600 Mb/s.

## Why the last ones were last

Of the 300 sources in the tail, 141 were on two starved machines. Most of the rest sent to three others.

| Machine | Of | Taken by other tenants | Idle | Runnable threads | Disk busy | Aborts | Tail's sources on it, or sending to it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 57 | Destinations | 55% | 16% | 59 | 51% | 521 | 149 |
| 81 | Destinations | 57% | 14% | 51 | 51% | 516 | 146 |
| 19 | Sources | 60% | 6% | 189 | 65% | 320 | 80 |
| 13 | Sources | 47% | 14% | 91 | 56% | 168 | 61 |
| 80 | Destinations | 54% | 16% | 69 | 43% | 153 | 77 |

Of 1,805 aborts, 936 were final pauses that waited for the destination's check, 595 said that three round trips do not fit the limit, and 124 waited for the last pages.
63 were of hosts that were called silent. 2,419 of the 3,000 sources sent all their guests to one host.

## What follows

1. **It is the tail, so move the slow ones' work.** The median source takes 1.18 times the limit. 35 machines of sources had a median of 25 to 30 s, and yet each had a source of 48 s or more.
   A plan that left the slow destinations should end those in about 30 s.
2. **Slow copies cost more than repeated ones.** I expected the aborts' bytes to be the tail. They were 4.7 GB of 178, and the tail sent only 19% more than the rest, in twice the time.
   Keeping a copy across a failed final pause is worth about 4 s of the tail's 28. The rest is a link that stands idle while one end waits for a core.
3. **A starved source needs less to do.** Machine 19 got 40% of its cores, and used nearly all of that. A quiet machine needs about as much to finish in 26 s, yet its median source took 77 s.
   So a host that falls behind also works less efficiently. That was not profiled.
4. **Control is not the limit here.** Waiting for a plan and between copies is 2 s of the median's 27.
