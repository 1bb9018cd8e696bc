# A lagging controller aborted a move that had committed

**Found by** a tester of the core's fixes, a model, in [the fix for an unnoticed rollback](unnoticed-rollback-aborts-a-cleared-move.md). Its script was lost, and the bug was staged again in the simulator.

**How it showed.** One controller falls behind just after a move is recorded. The others clear and commit it, and etcd then loses those writes unnoticed.
With both hosts silent, that controller aborts the move as never cleared.

**Cause.** A rollback was taken to end every watch. It ends none that had not seen the lost writes.

**Fix.** etcd loses a write only in an election. A move's record now has the Raft term in which it was made. A controller first calls the move off, which bars a clearance,
then reads the term afresh, and aborts alone only if it is the same. The embedded ledger has no terms, and still aborts in one write.

**Weighed.** Trusting a view that has been confirmed every second. That rests on how fast etcd can elect, and leaves [a restarted controller](uncleared-move-has-no-outcome-after-a-reload.md) without an outcome.

**Test.** `a_controller_that_saw_neither_a_commit_nor_its_loss_does_not_abort_the_move`, and `a_new_leader_shows_as_a_new_term` on a real etcd.

**Cost.** On etcd an abort takes one more write and a read. After an election during the copy, or for a record that a controller of 0.3.0 has written, it needs the word of one host.
