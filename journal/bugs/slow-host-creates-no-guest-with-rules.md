# A host with a slow disk could get no guest with rules

**Found by.** The tester of the record, a model.

**How it showed.** With flushes of 0.5 s, each such create was refused as retryable, and no repeat succeeded.

**Cause.** The controller asked once, for 0.9 s, whether the host had stored the rules. Each repeat had a new guest id,
and so new rules.

**Fix.** It asks for 3 s, as it does for a cordon.

**Test.** `cluster::travelling_rules::slow_disks_store_cordons_and_rules_amid_other_changes`.

**Cost.** A create or a change of rules on a host whose disk fails is refused after 3 s, and not 1.
