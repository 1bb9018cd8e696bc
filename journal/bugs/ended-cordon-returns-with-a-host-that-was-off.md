# An ended cordon came back with a host that had been off

**Found by** the tester of the fixes to reboots. 0.3.0 did not have it.

**How it showed.** A cordoned host was switched off. Its cordon was ended, and 17 more came and went. When it returned after
`keep_finished`, the first stood again.

**Cause.** A host that has missed over 32 changes takes the next mark for a fork. The merge knew only of the last 16 ended cordons.

**Fix.** The first write to a silent host's mark notes the cordons that the host may hold. A merge ends those of them that no longer
stand in the ledger. A rollout takes its cordon again under the same id, so its time must match too, and it stays if the host's turn
has got further than the ledger's.

**Tried first.** A rollout's cordon was left out, and came back.

**Test.** `a_cordon_that_was_ended_while_its_host_was_off_stays_ended_however_many_followed` and
`a_turn_that_was_taken_back_while_its_host_was_off_stays_so_unless_it_had_got_further` in the controller.

**Cost.** A new field in the mark, with one id for each such cordon. A 0.3.0 controller drops it.
