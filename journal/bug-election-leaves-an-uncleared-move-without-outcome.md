# Open: an election leaves an uncleared move without an outcome

**Found by** the tester of this round's fixes, a model, in [the fix for a false abort](bug-lagging-controller-aborts-a-committed-move.md). Release 0.3.0 aborts on time.

**How it shows.** etcd changes its leader during a copy, and both hosts are then cut off. The outcome waits past the deadline for one of them.

**Cause.** A later term may have lost the clearance, and nothing carries a record into it.

**Considered,** by reading. The source could be asked after an election whether it has asked for clearance, and the record take the new term if not. That needs a new word
between nodes, and leaves the case in which the hosts fall silent first. It was not built. The fix stays, since the false `aborted` was worse than a late one.

**Test.** `an_uncleared_move_aborts_in_time_though_both_hosts_fall_silent_after_an_election`, which is expected to fail.
