# A lost guest that 0.3.0 had replaced came back after the upgrade

**Found by** the tester of the operator's tools, a model.

**How it showed.** 0.3.0 booted a guest afresh, and all nodes were upgraded. The ledger came back on an older disk, and listed the old guest as
lost beside the new one, so calls by that name were refused.

**Cause.** 0.3.0 wrote no graves.

**Fix.** A controller that starts gives a grave to each guest that was deleted as lost and has none.

0.3.0 drops such a record after 12 hours, and then nothing shows the deletion. So a controller that finds a disk from before its cluster's upgrade treats it as behind the horizon:
a lost guest that no host carries is `maybe_deleted`, and is not recovered unasked. No more can be known, since the same disk and hosts result if the guest's carriers have lost their disks.

**Tests.** `a_lost_guest_that_was_deleted_without_a_grave_gets_one` and `a_lost_guest_that_no_host_carries_is_doubted_on_a_disk_from_before_the_upgrade`, in the controller.

**Cost.** One pass over the guests at a controller's start, and a call to every host after such a restore.
