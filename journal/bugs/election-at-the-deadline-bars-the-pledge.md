# An election at the deadline barred the pledge

**Found by** the tester of this round's fixes, a model, in [the fix for a lost pledge](unnoticed-rollback-aborts-a-cleared-move.md).

**How it showed.** One host is silent in the switch-over, and etcd's leader dies about a second before the deadline. The other host was never asked to pledge, and the outcome waited for the silent one.

**Cause.** A term that began once a pledge was due may have lost one. Nothing told it from a term that had lost nothing.

**Fix.** Only a controller appoints an arbiter, so the controllers are asked. A record names its panel: those that were alive at its start. Each remembers whom it has tried to appoint.
In a later term it vouches, in the record, for each host whose pledge would contradict none of that. A host is appointed once the whole panel has vouched for it in that term.

A controller that joins later is in no record that a rollback must keep. So it appoints only 7 s after the deadline, and the panel vouches only for 5 s.

**Weighed,** by reading.

| Option | Why not |
| --- | --- |
| One controller finds its watch and etcd's revisions unbroken | So does one that [lagged](lagging-controller-aborts-a-committed-move.md). A lost end of the log leaves no gap. |
| Ask the host that answers | The lost pledge is the silent host's. |
| Choose the arbiter seconds earlier | It misses short deadlines and late silences, and the arbiter may fall silent meanwhile. |
| Only the move's own controller appoints | Its death at the deadline would then delay the outcome, with no election. |

**What no design avoids.** If a controller of the panel is silent too, or has restarted, it may have taken the silent host's pledge and shown the outcome. Nobody who answers has seen that, so the outcome waits.

**Test.** `an_election_at_the_deadline_does_not_bar_a_pledge`, and those in the simulator's `handoffs/elections.rs`, which also lose a pledge.
The first keeps the ledger away past the deadline, and now tells the judge so.

**Cost.** On etcd an undecided record names its controllers. If all of them are gone by the deadline, a pledge comes about 9 s late.
