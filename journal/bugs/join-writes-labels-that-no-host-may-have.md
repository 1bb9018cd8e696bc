# `join` wrote labels that no host may have

**Found** by the tester of upgrades, a model. With a key given twice, it spent the invitation, and the daemon refused to
start.

**Cause.** It checked no labels, and `--check` did not count them.

**Fix.** Both check all the rules first. A daemon still starts with too many, so that an upgrade shuts out no host.

**Test.** `labels_that_no_host_may_have_are_refused_before_it_joins` in `testing/system/setup/joining.rs`.

**Cost.** `join` and `--check` each have a new refusal.
