# Open: an election at the deadline bars the pledge

**Found by** the tester of this round's fixes, a model, in [the fix for a lost pledge](bug-unnoticed-rollback-aborts-a-cleared-move.md).

**How it shows.** One host is silent in the switch-over, and etcd's leader dies about a second before the deadline. The other host is never asked to pledge, and the outcome waits for the silent one.

**Cause.** A term that began once a pledge was due may have lost one. Nothing tells it from a term that has lost nothing.

No fix was tried. The rule stays, since it prevents `aborted` after `committed`.

**Test.** `an_election_at_the_deadline_does_not_bar_a_pledge`, which is expected to fail.
