# What a real fleet ran into

## The problem

`fleet.toml` asks for 45,000 moves within 1.5 times a wire floor of 22.7 s, which is 1,300 a second. Each
guest is only 3.6 MiB, so this measures the fixed cost of a move, and how a crowd of them behaves.

## In the order in which they appeared

**1. CPU for each move.** `crowd.toml` on one busy machine took 71 s against a floor of 4.5 s. etcd was one
process among 400 daemons, fell behind, and final pauses overran by the hundred. A tenth of it under `perf`,
built without LTO, cost about 40 ms a move in the host daemons, 14 in etcd, 12 in the controllers, 10 in the
guests and 7 in the run itself. The daemons' share is mostly waking up, not bytes: a slow link is paced in
slices of 16 KiB, 230 of them a move. On a quiet machine the final code still needs 110 ms a move, takes three
times the floor, and starves the run's own client so badly that P1 is broken there. That is open. Not tried:
giving the lab's hosts a lower priority than its client and control plane, which have machines of their own in a
fleet; and admitting fewer copies when final pauses begin to overrun.

**2. The same on virtual machines, only dearer.** The rehearsal at a tenth put 600 hosts, etcd and three
controllers on three machines of 8 cores. Hundreds of threads were runnable on each; the ratio was 3.47, 1,143
final pauses overran, and 8% of pauses were refused. No promise broke. That is about 400 ms of CPU a move, half
of it in the kernel and with no single hot spot. From that, the full run got 536 cores for hosts, and etcd and
the controllers got machines of their own.

**3. Seats that are not sending.** At full size the machines that were sampled were no longer saturated (hosts
25 to 40% idle, etcd's first member 35 to 45%, a controller 55 to 60%), and the ratio was still 2. A migration
took 2.55 s on average from its record to its verdict, of which its bytes need 1.5 s of a link; the handoff was
61 ms. 45,000 of those on 5,000 seats would take 23 s, and 21 s into the run with faults about 30,000 had
moved. So the time goes in two places: between one verdict and the next record, and in a tail, as the slowest
hosts work through their 15 guests. Neither was measured apart, and the aim of 1.5 is missed.

Sharing scarce seats more fairly among controllers and sources did not help here. Before that change and those
around it: ratio 1.98, 5,000 in flight, 3 aborts, blackout p50 35 ms. After: 2.05, 4,901, 83 and 51 ms. That is
one run each, on machines whose speed varies.

**4. The run itself.** The first attempt with faults failed in the harness, not the engine. With a tenth of the
guests out of reach, every waiting resume retried by itself, and each try went to all eight controllers in turn.
The run fell behind its open-loop schedule, grew to 24.6 GiB and was stopped without a report; the engine had
emptied the living hosts meanwhile. Now a guest's waiting calls take turns to retry, each of the storm's clients
knows three controllers, and dead hosts are retired together. The same faults then took 0.9 GiB. The calls that
are due are the same as before. Any busy client can make the same mistake.

## Found by the fault runs on one machine

- **Two large guests that starve each other for ever.** When the path was slower than the configured link, the
  link looked idle, so a host copied both of its 512 MiB guests at about 38 MiB/s each. Both missed a deadline of
  10 s, and the drain retried them together, four times until the run gave up. A slow first round now holds back
  later copies, and such a guest is retried alone.
- **etcd lost for good, in 3 of 20 seeds.** A restarted member gave up its vote to rejoin as a learner, and
  `faults.toml` wipes the next leader half a second later. A member with its own disk now stays a voter.
- **A starved client cannot keep P1.** At a load average near 590 on 32 cores, a campaign's client returned
  pauses after up to 3.8 s, though it gives up at 1.45 s. The checker counts that as broken, and it was left so.
  The promise assumes that the caller gets a processor.

## Wrong guesses

- That the control plane would be the limit at full size. With machines of its own it was about half idle.
- That the checker would be slow. It reads and checks the 1.5 million events of a night in 3.6 s.
