# A forgotten `left` made a living guest count as dead

**Found by** the tester of leads, a model. A host said `kept`, `died` of a guest that had moved on. The old destination saved its
copy, and `guest recover` later started that state.

**Cause.** That the guest had left was inferred from the later mark, which was forgotten before the unsettled earlier one.

**Fix.** When a source's part ends with the guest gone from its process, the earlier marks of that process get `has_gone_on` in
their labels. A new daemon does the same for the marks of 0.3.0.

A source that has rebooted, with a ledger that was lost, still makes the old destination save. So the ledger now outdates a
destination's saved copy as soon as the guest has any later generation. Only a source's may be one generation old.

**Test.** `a_destinations_saved_copy_is_not_recovered_once_its_guest_has_made_another_move`, and
`a_guest_that_has_moved_on_is_not_called_dead_once_that_move_is_forgotten`.

**Cost.** One more field in a label, which 0.3.0 skips.
