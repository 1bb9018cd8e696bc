# A repeated create was refused once its VM had been changed

**Found** by the tester of tools, a model. A script made a VM and then gave it more memory. Run again, its create got "used before for a different request".

**Cause.** The request was compared with the VM as it is now.

**Fix.** The record keeps a hash of the size and definition that were asked for, which counts once the VM has another edition.

**Test.** `a_create_and_a_change_of_disks_can_be_repeated_after_that_change` in `testing/system/cluster/vms/changes.rs`.

**Cost.** About 30 bytes in each VM's record. If an earlier release made the record, or a lost ledger has dropped the hash, the repeat [gets `too_old`](used-id-with-another-definition-succeeds.md). A tester's script showed the bug, and the test was not seen to fail first.
