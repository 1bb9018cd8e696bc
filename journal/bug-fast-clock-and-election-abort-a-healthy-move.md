# Open: a fast wall clock and an election abort a healthy move

**Found by** the tester of this round's fixes, a model, on real processes, in [the fix for a forgotten abort](bug-unnoticed-rollback-forgets-an-abort.md).

**How it shows.** During a copy the controllers restart with wall clocks two minutes ahead, and etcd elects a leader. The move aborts after 19 s of 60, and says that it did not finish within its deadline. The guest runs on at its source.

**Cause.** A later term clears no move after its deadline, since an earlier one may have shown it as aborted. A controller that has restarted knows that deadline only by its wall clock, and no host has corrected the date by then.

**Considered,** by reading. The request for clearance could carry the source's time left. But the rule exists because the source's timer may be behind the controller's, so this needs a margin, a new field and the model.
It was not built. The rule stays, since a needless abort is better than an `aborted` that becomes `committed`.

**Test.** `nor_do_both_together`, which is expected to fail. `neither_a_fast_wall_clock_nor_an_election_aborts_an_inherited_move` is its control.
