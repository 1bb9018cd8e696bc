# An uncleared move had no outcome after a controller had read the ledger anew

**Found by** a tester of the core's fixes, a model. Its script was lost, and the bug was staged again in the simulator.

**How it showed.** On etcd, both hosts fall silent in the copy and the controller restarts. The outcome waited past the deadline for a host.

**Cause.** Only a controller that had watched a record from its start trusted it to have lost no clearance.

**Fix.** [The record's term](lagging-controller-aborts-a-committed-move.md) tells any controller that.

**Test.** `a_controller_that_has_restarted_aborts_an_uncleared_move_though_both_hosts_are_silent`.

**What stays.** If every controller restarts at once, real etcd takes a new incarnation, and the outcome still waits for a host.
