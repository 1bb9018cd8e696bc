# Slow disks refused every cordon and drain

**Found by.** The tester of the record, a model. 0.3.0 did not have it.

**How it showed.** With flushes of 0.5 s and a label set twice a second, each cordon got "no host has stored it",
although every host had.

**Cause.** A host waited 0.9 s for the newest edition of all its notes, and each other change made a newer one.

**Fix.** It waits for what the offer brought, or a later version. The controller offers the same version until it is
stored.

**Test.** `cluster::travelling_rules::slow_disks_store_cordons_and_rules_amid_other_changes`.
