# A saved copy brings back a VM's former disk

**Found by** the tester of features in combination, a model.

**How it showed.** A source's daemon missed the end of a move. The VM was changed on its destination and lost there. The source then saved
its copy, and the recovery booted the old definition.

**Cause.** The record was rebuilt from the saved copy.

**Fix.** A rebuilt record keeps the later edition, and a saved copy of an earlier one is outdated.

**Test.** `a_saved_copy_of_an_earlier_definition_is_outdated`.

**Cost.** A recovery no longer uses such a copy's memory.
