# A touched image made later snapshots unrestorable

**Found by.** The tester of the fixes to reboots and VMs, a model, before the fix that caused it was released.

**How it showed.** A read-only disk got a new time, with the same bytes. A snapshot taken after that was refused.

**Cause.** It named the disk as it was when the VM opened it.

**Fix.** It names the open file as it is when the snapshot is taken.

**Test.** `cluster::vm_files::a_snapshot_that_follows_an_update_of_a_vms_files_can_be_restored`.
