# Copies outlive the control plane

## The problem

A restart of all controllers begins a new incarnation, which called off every copy although nothing had been lost.
It cannot just go on: the earlier one may have shown an abort, cleared the move or asked for a pledge, and lost that write.

## The choice

| It may have lost | What rules it out |
| --- | --- |
| An abort on a host's word | Both hosts answer `open`, unfinished and unpledged. |
| An abort for two retired hosts | The carriers of their entries are asked. |
| An abort at the deadline | The destination began less long ago than the time that the source was given. |
| A clearance | The record counts as cleared if the source has asked. |
| An arbiter | Only the destination can have been one, so only it may become one. |

The embedded ledger used to show an abort at once. It now waits for a host or the deadline, as etcd does.
Neither shows an abort by the wall clock any more.

## Options for the time left

All were only reasoned about.

| Option | |
| --- | --- |
| The record's date | A wall clock that is behind would let an aborted move go on. |
| The source's own timer | It is late by however long `send` took, which a stalled controller does not bound. |
| **The destination's age against the source's allowance** | The allowance is reckoned after `prepare` has returned. A source of 0.4.0 does not tell it, and is called off. |

I took that for a strict bound, and it was not. The allowance counted from when the starter saw the record, and another controller may have
seen it, and aborted it, much earlier. It now ends no later than the deadline counted from when the starter drafted the write.

The two hosts are asked at once, so either word may be the older. A first version called off a move whose source had said `open` just before its destination said `ready`.

## Figures

A scenario of 40 hosts at 50 Mb/s, of which 20 are drained of 8 guests of 16 MiB each, on etcd with three controllers. The floor is 19.3 s. The outage
begins after 6 s and lasts 3 s. A debug build, on 8 shared cores.

| | No fault | Controllers killed | They and etcd lose power |
| --- | --- | --- | --- |
| Seed 1: seconds, and aborts for the restart | 20.0 | 24.0, 0 | 21.5, 0 |
| Seed 4 | 20.8 | 24.4, 0 | 21.7, 0 |
| Seed 5 | 20.1 | 24.1, 0 | 20.2, 0 |
| Seed 2, beside other work | 22.7 | 31.1, 0 | 30.7, 0 |
| Seed 3, on starved cores | 59.8 | 49.1, 0 | 27.9, 4 |
| 0.4.0's release build, seed 1, beside other work | | 34.4, 39 | 41.4, 39 |

The target is to lose the outage and 3 s. Seeds 1, 4 and 5 lost at most 4.0 s in all. Seed 2 lost 8.4 s, while the simulator ran on the same cores.
Seed 3 also had many final pauses that overran, with or without a fault. I take its four aborts for moves whose source had not been told, but did not check that.

## What it costs

An adopted move whose destination falls silent in the switch-over has a late outcome. A move that was recorded, and whose source had not been told, still aborts.
