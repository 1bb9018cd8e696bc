# A migration never got an outcome

**Found by** the tester of histories, a model. Both hosts and the controller lost power early in a copy. The outcome stayed null,
and a cancel was told to try again.

**Cause.** A restarted ledger does not abort by itself, and closing a move as lost wrote no outcome.

**Fix.** `Decision::close` aborts a lost move whose record has no clearance. A cancel of a closed move gets `too_late`.

**Test.** `a_move_that_was_never_cleared_aborts_when_all_three_machines_lose_power`.

**Tried.** A move that was cleared, and whose two hosts have both lost their marks, still has no outcome. Every survivor sees the
same whether the guest ran on the destination or not, so either outcome could be false. Only a write to a disk or to the ledger
inside the blackout would tell.
