# An ended cordon came back with a host that had been off

**Found by** the tester of the fixes to reboots. 0.3.0 did not have it.

**How it showed.** A cordoned host was switched off. Its cordon was ended, and 17 more came and went. When it returned after
`keep_finished`, the first stood again.

**Cause.** A host that has missed over 32 changes takes the next mark for a fork. The merge knew only of the last 16 ended cordons.

**Fix.** The first write to a silent host's mark notes the cordons that the host may hold. A merge ends those of them that no longer
stand in the ledger. A rollout's cordon is left to its turn, since it can be taken again under the same id.

**Test.** `a_cordon_that_was_ended_while_its_host_was_off_stays_ended_however_many_followed` in the controller.

**Cost.** A new field in the mark, with one id for each such cordon. A 0.3.0 controller drops it.
