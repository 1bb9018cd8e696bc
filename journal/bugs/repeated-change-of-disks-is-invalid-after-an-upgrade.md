# The repeat of a change of disks through 0.5.0 was refused

**Found** by the tester of tools, a model. The new CLI added a disk through a controller of 0.5.0. Its repeat got "used before for a different request", also after the upgrade.

**Cause.** The first try had fallen back to sending the whole list, and the repeat sent the edits.

**Fix.** If the id is used and the VM has those edits, the CLI asks again with the list that the VM has.

**Test.** `a_create_and_a_change_of_disks_can_be_repeated_after_that_change` in `testing/system/cluster/vms/changes.rs`.

**Left.** If the disks have been changed again since, nothing has the first list any more, and the repeat is still refused. It changes nothing.

**Cost.** Such a repeat takes a second try. Not timed.
