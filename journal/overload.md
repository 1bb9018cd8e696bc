# Overload that feeds itself

## The problem

The limits in [floods.md](floods.md) count calls and watch the server's own threads. Two runs on real machines got
past them.

- **One guest.** The storm is skewed, so its favourite guest got more commands than its busy host could serve. They
  waited in order until nearly each ran out of time, and each such pause added a withdrawal to the same queue. That
  was 6,044 refusals, and no limit was near.
- **One controller.** A quarter-size night lost one of its two controllers, and had not finished when it was stopped
  after 90 s. The survivor's view was up to 6.8 s behind an idle etcd, and it took living hosts for silent.

I reproduced the second on one machine: 840 hosts, and a survivor on one core that got about twice what it could serve.

## Options

One run each, each row adding to the one above.

| | Result |
| --- | --- |
| Before | The drain had not ended when I stopped it |
| Daemons refuse a pause that would only queue (f0e23c8, 2e1382c) | The same. A refusal still costs the controller a request. |
| The client refuses by the same rule, and its withdrawals back off (2e1382c) | `ratio` 4.63, with 4,371 aborts |
| **The ledger and hosts' calls get their own runtime** (0d13a56) | `ratio` 2.25, with 657 aborts |

The rule looks at waiting time and not at counts alone, since a burst on an idle machine must pass. Only pauses are
refused: one that was never sent needs no resume and no withdrawal, whereas a refused resume leaves a guest stopped.

For the hot guest, the local rig went from 22% refused, mostly `unreachable` after the whole time limit, to between 2
and 17%, nearly all `overloaded` at once. Lowering the page threads' priority halved that again, but doubled the
stalls, and was dropped.

## What it costs

A controller that is only just saturated now refuses a tenth of the pauses, where it used to serve them all and let
handoffs wait. [earlier-fleets.md](earlier-fleets.md#an-overloaded-controller) has the table. I kept that trade, because a
refused pause can be repeated and a stalled guest has no remedy.

In the swarm of 40,000 hosts the second runtime left the rate where it was (1,235 to 1,316 moves a second, against
1,259 to 1,290), and took the pauses' p99 from between 177 and 217 ms to about 50.

## Wrong guesses

- **That a second runtime would only add a hop** ([floods.md](floods.md)). That holds for commands. Hosts and etcd
  have connections of their own, so their work moves over without one.
- **That a prompt answer takes under 80 ms.** A review drove the rule with a steady delay and no queue, at 1,000 pauses
  a second: 5% were refused at 150 ms, and 31% at 300. The 80 ms now count from the quickest answer ever seen. A
  quickest *recent* answer would creep up with the queue that it is meant to detect. One near host therefore
  brings those refusals back for traffic that all goes far away.
- **That refusing at once is harmless.** A caller that retried in a loop never yielded, so on one thread its earlier
  commands never ended. It showed as ten million refusals of under a microsecond in the flood of holds, which had
  thereby also stopped reaching the server.
- **That pauses were what filled a survivor's slow link.** With its link cut to 55 Mb/s the drain still did not end. Captures
  with and without the run's own snapshot downloads, which pass through the controller, differed by 60 Mb/s. Without them it ended
  at 1.27 times the floor, and at 3.04 on 30 Mb/s. Downloads were not throttled until [relay.md](relay.md). They may
  have had a part in the failure on real machines too.

None of this has been run on real machines with faults since.
