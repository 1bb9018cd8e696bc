# A commit that can be given back

Since 0.3.0 [the hosts decide](hosts-decide.md). This entry tells of the design before that.

## The problem

The fault table had two cells in which a guest stalled for the whole fault, though its source and the
ledger were both well or the guest had not yet been offered to anyone.

- **A destination that goes deaf at `verified`.** Its request for the commit still arrives, and the
  answer does not. P5 says that a destination cut off before the commit aborts. The table had been
  given an excuse for it.
- **A source that is cut off at `final_pause`.** It should fail to send its last pages and run on.
  It sealed instead, and a sealed source must wait.

Apart from that, the commit's sync was the largest part of a blackout that was not waiting for a core.

## What cannot be had

Take any handoff, and the last message M that the destination needs before it runs. In one run M
arrives and the destination is then cut off. In another the cut comes just before M. The source and
the ledger see the same in both. The source must not run in the first, so it does not in the second,
where nobody runs. More messages only move M, and timeouts help only if clocks can be trusted.

So a destination that falls *silent* around M stalls the guest, and so does a source that is cut off
after it has sent what M rests on. But a deaf destination is not silent. It can tell the two runs apart
for the others.

## Options for the deaf destination

All but the last were only reasoned about.

| Option | Why not |
| --- | --- |
| The controller pings the destination before it commits | A round trip more in every blackout. It passes the table only because it moves M to where the table does not look. |
| The destination ends its copy when it hears nothing, and the commit is overturned | An outcome that clients have seen would change. If the source has died too, the only copy is thrown away. |
| Grant before the final pause, so that the ledger leaves the blackout | A destination that dies at `sealed` or `verified` then stalls the guest. That is [the rival's](rival-handoff.md) fault again. |
| **A grant, which the destination can give back** | Chosen. |

The verified destination *claims*, and the ledger answers with a grant, on which it runs. Under a grant
no abort counts. The destination's report that it runs turns it into the commit, in a write that was
made anyway. If the destination has heard nothing after 0.5 s, it stops listening for the answer and
*disclaims*. The attempt is then open again, and the source's abort wins. If neither word comes in
1.2 s, or the deadline or a cancel does, a controller makes the grant final. Clients never see a grant
as an outcome, so no outcome changes, and the deadline needs neither host.

Nothing of this is kept in the guest process. A daemon that adopts a verified copy does not claim; it
proposes the final commit, as before.

The stall at `verified` with a deaf destination is now 507 ms, and the table's excuse is gone.

## The sync leaves the blackout

A later incarnation of the ledger questions the hosts whether or not it finds a grant. So the embedded
ledger keeps the grant in memory only, and does not even queue it behind another batch's sync.

| Blackout in ms, three runs each | Synced commit (19a4132) | Grant (32fa8f3) |
| --- | --- | --- |
| `examples/handoff`, embedded at rest, p50 | 3.49 to 3.54 | 2.26 to 2.42 |
| The same, p99 | 5.9 to 6.3 | 4.5 to 4.7 |
| `night`, p50 | 6.2 to 7.7 | 3.7 to 4.1 |
| `night`, worst | 22 to 37 | 8 to 12 |

Both are release builds without LTO, run in turn on a quiet virtual machine with 32 AMD EPYC cores.
etcd gains nothing: any controller may decide there, so the grant must be agreed like any write.

What is left, by timestamps put into the code for 95 moves of one idle guest (medians, in ms):

| Seal | To the destination | Its check | Claim, there and back | Of that, in the controller | Activation |
| --- | --- | --- | --- | --- | --- |
| 0.13 | 0.15 | 0.23 | 0.36 | 0.05 | 0.11 |

Each is one message that safety needs, and none waits for a disk. The claim could overlap the check,
but a destination that died between the two would be committed unverified.

## The source that sealed

A quiet guest often has no dirty page in its final pause. The last round was then empty and ended at
once, so the source sealed without a word from the destination since before its hold. An empty round now
sends an empty frame, and waits for its answer. A guest that has last pages pays nothing.

The ledger had the same gap. Its last answer could be 250 ms old at the seal, and in 4 of 20 seeds of
`faults.toml` a guest then stalled for seconds or its move stayed undecided. A lone controller is now asked
again beside the last pages: 0 of 20. Several controllers stand in for each other, and are not asked.

## Wrong guesses

- *Losing a grant in a restart is harmless.* It is safe, but not true. In 8 of 36,000 simulated seeds the
  guest ran on its destination, both hosts died, and the restarted ledger called the move aborted. The
  source's probe now leaves a synced mark that a grant is near, while the guest still runs. So the
  embedded ledger makes as many syncs as before, and the checker needed no new excuse.
- *A word from the destination within the last 2 ms is as good as one under the hold.* That spared idle
  guests the round trip, and the table's partition landed inside the 2 ms.
- *The grant is one more field.* A controller of the last release, sharing an etcd during an upgrade,
  would ignore that field and abort under a grant. A grant therefore empties the record's `chooser`,
  which older code reads as an orphan that it may not decide.
- *An overrun must abort.* Before the seal the source owes nobody anything. It now lifts its hold, lets
  the last pages land as one more round, and tries again.
