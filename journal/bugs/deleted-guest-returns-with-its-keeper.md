# A deleted guest returned with the keeper of its copy

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** A saved guest was deleted while its keeper was off. The keeper returned after `keep_finished`. The guest
was lost again, and `host recover` ran it.

**Cause.** The deletion was trimmed whether or not the keeper had heard, and a saved copy without a record makes a lost
guest.

**Fix.** The deletion leaves a [grave](../graves.md), which is never trimmed if the guest had a saved copy. The keeper is told
from that when it returns.

**Test.** `recovery::last_copies::a_keeper_that_returns_brings_back_no_guest_whose_deletion_the_ledger_has_dropped`, and the
controller's `only_the_oldest_graves_are_trimmed_and_never_one_with_a_saved_copy`.
