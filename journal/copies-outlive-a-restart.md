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
| **The destination's age against the source's allowance** | The allowance is reckoned after `prepare` has returned, so this is a strict bound. A source of 0.4.0 does not tell it, and is called off. |

## What it costs

An adopted move whose destination falls silent in the switch-over has a late outcome. A move that was recorded, and whose source had not been told, still aborts.
