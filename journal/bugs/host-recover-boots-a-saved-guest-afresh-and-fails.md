# `host recover` tried to boot a saved guest afresh, and failed

**Found by** the tester of the operator's tools, a model.

**How it showed.** A source lost power in a switch-over, and the controller restarted. `host recover` failed with "has a saved copy", whose
advice names deleting that copy. A repeat worked.

**Cause.** The command chose between the two ways from a list, and the guest was saved after that was read.

**Fix.** On that refusal it recovers the guest from the copy.

**Test.** `afresh::recovering_a_host_takes_a_copy_that_is_saved_after_the_guest_was_listed`.

**Cost.** None.
