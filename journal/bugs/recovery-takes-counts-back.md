# A recovery takes steps and reboots back

**Found by** a tester, which is a model.

**How it showed.** Under one id, `steps` fell from 988 to 229, and `reboots` from 1 to 0.

**Cause.** Only a restart skipped the counts that a lost process may have reached.

**Fix.** So does a recovery, unless no copy has run since the save. A test that asserted the fall now asserts it of the saved part of the count.

**Test.** `steps_and_reboots_do_not_go_back_in_a_recovery`.

**Cost.** None.
