# Starved controllers, at full size

## The problem

[The cure for overload](stable-overload.md) had been tried with 3,000 hosts, and before connections and handshakes got [threads of their own](swarm-at-full-size.md#threads).
With 40,000 hosts, and five controllers on two cores, it failed. After the changes below it failed less badly, and [a cause of its false silences was fixed later](bugs/starved-controllers-call-living-hosts-silent.md).

## What was changed

The first two come from reading the code, and were not measured apart.

| Cause | Change |
| --- | --- |
| A caller gave up its connection after 1 s without a word, even if the answer then came. So one late second cost a controller a handshake from each host. | The connection goes only if another call needs it before a word has come. |
| Only the deciding threads' lateness counted as starvation, and only the ledger's pace limited new moves. Each move dials hosts, on other threads. | From 1,000 hosts, those threads are timed too. While one is 80 ms behind, a controller begins at most 20 moves a second. |
| Each fence agent was started by a fork of the controller, at least once a second. Rust forks if `PATH` is set for a program that is given by its bare name. That was over 4% of the controllers' samples in a rollout of 16,000 hosts. | The program's whole path is given. The gain was not measured. |

## Figures

`testing/bench/swarm.py`, one run each, on two virtual machines of 32 EPYC cores. The first one's own host kept its cores waiting for 3 to 11% of the CPU time used,
and the second's for under 0.4%. **So some of each gain is the machine's,** and perhaps all of it in the first two rows.

| Case | Before | After |
| --- | --- | --- |
| `storm` | 50.9 s; 4.0% refused; p99 1,453 ms; a source idle for 6.8 s | 34.0 s; none; 32 ms; 2.3 s |
| `short` | 1,894 moves a second, at 4.3 ms | 2,240, at 3.5 ms |
| `quiet` | 34.9 s, at 6.0 ms a move; p99 35 ms | Not run |
| `starved`, after 150 s | Not done; 3,116 hosts silent; 3,510 in flight; 26% refused, p50 522 ms | Not done; 181 silent; 594 in flight; 1.7% refused, p50 28 ms |
| `largest` | 99,870 hosts had joined after 293 s, with 1 to 3 cores idle for much of that | Not run |
| The emergency, with a quarter of the hosts rolled | Stopped at 600 s, with set-up. 24 cores were busy. | Not run |

By the CPU's use, that rollout began after about 270 s. Of its 150 doomed hosts, 138 had gone silent. From that I estimate 1.7 times its floor of 211 s.

## What is left

- In the starved run, pause p99 stayed under 0.5 s for the first 35 s. Controllers came to turn nodes away, with up to 18,658 of 20,000 files open.
  I take that for the cause of the remaining silences. A higher limit was not tried.
- A dial that has waited 1 s starts a second handshake beside the first, which takes another file.
- At rest these controllers use 1.3 to 2.0 cores, so two leave little for moves. Fewer heartbeats would delay fencing.
- Before it cuts a host's power, each controller reads all of `/proc/net/tcp` every second. On one machine that lists the whole swarm. `sock_diag` would filter in the kernel.

## A wrong guess

My first test of the kept connection passed on the old code. The stalled call was itself sent again, and had dialled before the test began to count.

## A second try, which failed too

Two changes (c23f11e8), not measured apart: a controller that is 125 ms late asks 40,000 hosts for half as many heartbeats, where that took 500 ms; and its audits then use the heartbeats' connections.

| `starved`, once each | Moved in 150 s, of 45,000 | Pauses refused | Most open files |
| --- | --- | --- | --- |
| Before | 10,462 | 11% | 18,752 |
| After | 8,119 | 3.8% | 17,959 |

I had guessed that heartbeats crowd out the moves. But both runs did well for about 30 s and then collapsed, and in the second over 1,000 moves aborted because a handshake with a host broke off.
One thread makes those handshakes, and also answers the polls of the drain. What tips it over was not found: 3,000 hosts on one core do not collapse.
