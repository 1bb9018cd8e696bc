# A lost guest that 0.3.0 had replaced came back after the upgrade

**Found by** the tester of the operator's tools, a model.

**How it showed.** 0.3.0 booted a guest afresh, and all nodes were upgraded. The ledger came back on an older disk, and listed the old guest as
lost beside the new one, so calls by that name were refused.

**Cause.** 0.3.0 wrote no graves.

**Fix.** A controller that starts gives a grave to each guest that was deleted as lost and has none.

**What stays.** 0.3.0 drops such a record after 12 hours, and then nothing shows the deletion.

**Test.** `a_lost_guest_that_was_deleted_without_a_grave_gets_one`, in the controller.

**Cost.** One pass over the guests at a controller's start.

**Test of what stays.** `a_lost_guest_whose_deletion_the_last_release_has_trimmed_stays_deleted_on_an_older_disk`, in the controller, is expected to fail.
