# Open: a move whose hosts have both died holds up others until its deadline

**Found by** the tester of this round's fixes, a model, in [the fix for a forgotten abort](bug-unnoticed-rollback-forgets-an-abort.md).

**How it shows.** On etcd, both hosts of an uncleared copy die. Until the deadline the move counts against its drain's `--max-in-flight`, and its guest cannot be recovered unless both hosts are retired.

**Cause.** An abort that no host has heard of is not shown before the deadline, and both limits and recoveries go by the outcome.

**Considered,** by reading. Freeing the seat would show more moves without an outcome than the limit allows. Taking a retired source for a witness changes the handoff's rules, and needs the model.
Neither was built. The fix stays, since a wait is better than an `aborted` that becomes `committed`.

**Test.** `an_uncleared_move_whose_hosts_are_both_silent_ends_long_before_its_deadline`, which is expected to fail.
