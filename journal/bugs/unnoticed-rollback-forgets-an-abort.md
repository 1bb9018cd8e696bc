# An unnoticed rollback forgot an abort

**Found by** the handoff's model, after [the fix for a false abort](unnoticed-rollback-aborts-a-cleared-move.md). It was staged in the simulator, and not on real processes.

**How it showed.** A move is cancelled and shown as aborted, and etcd loses that unnoticed before either host has heard of it. The source gets its clearance, and the move commits.

**Cause.** The abort was shown while only the ledger knew of it.

**Fix.** On etcd a controller calls the move off and notes that it was never cleared. It shows the abort once a host has ended its part, or at the deadline.
The source keeps that deadline by itself, and a later term clears no move after it.

**Weighed.** Refusing every clearance in a later term, by which each election would abort every copy.

**Test.** `a_ledger_that_goes_back_unnoticed_clears_no_move_whose_abort_it_has_lost` and `an_abort_that_no_host_has_heard_of_is_not_shown_before_the_deadline`. The model no longer excuses a lost abort.

**Cost.** On etcd an abort waits for one round trip to a host. If both are silent it comes at the deadline, and a cancel is `unreachable` until then.
