# What a real fleet ran into

## The problem

`fleet.toml` asks for 45,000 moves within 1.5 times a wire floor of 22.7 s, which is 1,300 a second. Each
guest is only 3.6 MiB, so this measures the fixed cost of a move, and how a crowd of them behaves.

## In the order in which they appeared

**1. CPU for each move.** `crowd.toml` on one busy machine took 71 s against a floor of 4.5 s. etcd was one
process among 400 daemons, fell behind, and final pauses overran by the hundred. A tenth of it under `perf`,
built without LTO, cost about 40 ms a move in the host daemons, 14 in etcd, 12 in the controllers, 10 in the
guests and 7 in the run itself. The daemons' share is mostly waking up, not bytes: a slow link is paced in
slices of 16 KiB, 230 of them a move. On a quiet machine it took three times the floor and broke P1. [A crowd on one
machine](crowd.md) has what was done about that.

**2. The same on virtual machines, only dearer.** The rehearsal at a tenth put 600 hosts, etcd and three
controllers on three machines of 8 cores. Hundreds of threads were runnable on each; the ratio was 3.47, 1,143
final pauses overran, and 8% of pauses were refused. No promise broke. That is about 400 ms of CPU a move, half
of it in the kernel and with no single hot spot. From that, the full run got 536 cores for hosts, and etcd and
the controllers got machines of their own.

**3. One controller that fell behind.** At full size the machines that were sampled were no longer saturated
(hosts 25 to 40% idle, etcd's first member 35 to 45%, a controller 55 to 60%), and the ratio was still 2.05. I
first blamed the time between one verdict and the next record. The run's history says otherwise. Seven eighths of
the sources were on their last guests at 29 s, which is 1.3 times the floor. The rest were 358 hosts, scattered
over all machines, which is one controller's share:

| Seconds | 0 to 2.8 | to 8.0 | to 12.6 | to 21.5 | to 29.4 | to 43.6 |
| --- | --- | --- | --- | --- | --- | --- |
| Moves that those hosts began | 715 | 698 | 540 | 92 | 149 | 3,118 |

Their copies took as long as anyone's. They were just not started, ever less so, until the moment that the other
controllers stopped writing. The run with faults, on the same code, had no such laggard.

That controller's logs were not kept, so the cause is **inferred**: its view lagged. Every transaction was a
revision of its own, about 7,000 a second, and etcd serves a watch that has fallen behind at most 1,000 revisions
every 100 ms. A move waits four times for its controller's view, and a controller that lags also loses the races
for free seats and idle destinations. Three changes followed, and a controller now logs it when its view lags.

*Fewer revisions* (9a44fd5). Requests that would overlap leave 4 ms apart and carry all that waits, reads
included, so eight controllers make about 2,000 a second whatever the load. I tried to provoke the lag on one
machine, by freezing a controller for 1.2 s in a swarm of 20,000 with copies of 1 s. It recovered with the old code
too, so this is not shown to be the cure. Old and new, one run each: 15.4 and 13.5 s for the drain, 3.6 and 2.5 s for
the longest idle source, 3.3 and 2.6 ms of etcd's CPU a move.

*Seats and destinations of its own* (9d84d36, b61cf80). On the simulated clock, with 4,500 moves of 1 s and one of
five controllers' watches delayed:

| Lag | Before: drain, refused transactions | A stripe of the seats | And its own destinations first |
| --- | --- | --- | --- |
| None | 10.4 s, 1,229 | 10.3 s, 710 | 10.2 s, 532 |
| 50 ms | 13.3 s, 4,054 | 12.1 s, 3,438 | 12.3 s, 1,886 |
| 300 ms | 23.6 s, 4,460 | 22.5 s, 3,601 | 22.1 s, 2,278 |
| 1 s | 42.8 s, 2,350 | 41.6 s, 2,079 | 41.7 s, 2,115 |

I had expected the races to be most of the harm. They are not: the lag itself is, so a controller that stays slow
still makes its hosts late. Having it give up its share was not built, since under a slow ledger all would.

*The peak.* All 5,000 seats are sending at once only if they fill before the first copies end. A refused write
counted against its controller's share for up to a second, which fits the 4,901 here and the swarm's 4,848. The
share is now counted exactly (9d84d36), and the swarm has reached 5,000 in every run without faults since.

**The full run could not be repeated**, because no machines were to be had. At a tenth of the size on one machine
the ratio is now 1.16, but that has a tenth of the writes, and says nothing of this lag.

**4. The run itself.** The first attempt with faults failed in the harness, not the engine. With a tenth of the
guests out of reach, every waiting resume retried by itself, and each try went to all eight controllers in turn.
The run fell behind its open-loop schedule, grew to 24.6 GiB and was stopped without a report; the engine had
emptied the living hosts meanwhile. Now a guest's waiting calls take turns to retry, each of the storm's clients
knows three controllers, and dead hosts are retired together. The same faults then took 0.9 GiB. The calls that
are due are the same as before. Any busy client can make the same mistake.

**5. The tunnels, and slow machines.** A half-size night (830b294; 71 hosts on each of 42 machines of 4 cores) had no
lagging controller, and still a ratio of 2.02. The tunnels between the machines took 1.5 to 2.3 of each one's 4 cores,
and the drain's tail came from machines that lost about 13% of their time to their own hosts. A quarter-size night
with 47 hosts a machine gave 1.21. So the aim seems to need about 12 hosts a core or fewer on such machines, which is
128 of them for the whole fleet. That is an extrapolation from two runs, and the full size has four times the writes.

**6. Overload that feeds itself.** One hot guest caused 6,044 of that half-size night's 6,740 refusals, and the
quarter-size night never finished once it had lost one of its two controllers. [overload.md](overload.md) has both.

## Found by the fault runs on one machine

- **Two large guests that starve each other for ever.** When the path was slower than the configured link, the
  link looked idle, so a host copied both of its 512 MiB guests at about 38 MiB/s each. Both missed a deadline of
  10 s, and the drain retried them together, four times until the run gave up. A slow first round now holds back
  later copies, and such a guest is retried alone.
- **etcd lost for good, in 3 of 20 seeds.** A restarted member gave up its vote to rejoin as a learner, and
  `faults.toml` wipes the next leader half a second later. A member with its own disk now stays a voter.
- **A move that aborted for no reason, in 1 of 320 cases on etcd.** A controller started it some 80 ms after its own
  restart, before its first beat. To the others its starter was dead, so they asked the source, which had not been told
  yet. Making them wait would have slowed every real takeover, and making the controller wait would have refused
  calls; neither was built. It now lists itself in the same transaction.
- **A starved client could not keep P1.** At a load average near 590 on 32 cores, a campaign's client returned
  pauses after up to 3.8 s, though it gives up at 1.45 s. See [why](crowd.md#why-pauses-were-late).

## Wrong guesses

- That the control plane would be the limit at full size. With machines of its own it was about half idle.
- That the checker would be slow. It reads and checks the 1.5 million events of a night in 3.6 s.

## Figures that did not repeat

`crowd`'s best runs, 1.34 to 1.44 with stalls of 36 ms at most, were taken with the session's scheduling group at a higher priority, to keep compilers out of the way. The plain command on the same machine, by then idle, gave 1.82 to 2.21 and 85 to 112 ms. I suspected a regression, but the two commits gave the same in turn (2.15 and 2.12 against 2.21 and 2.10). Raising the priority again gave 1.72 and 47 ms. So the priority is worth a fifth of the ratio and half of the stall even with no rival in sight, and the machine itself had slowed by the rest. A likely cause turned up later: [idle cores](crowd.md#idle-cores-beside-queued-threads).
