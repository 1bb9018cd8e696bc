# A snapshot that followed a kernel update could not be restored

**Found by.** The tester of the fixes to reboots and VMs, a model, before the fix that caused it was released.

**How it showed.** The snapshot was acknowledged, and demanded an initrd that existed only in the VM's memory.

**Cause.** The digests of the files that the VM started with went into every snapshot.

**Fix.** A snapshot [has the files themselves](../a-vms-files-travel.md).

**Test.** `cluster::vm_files::a_snapshot_that_follows_an_update_of_a_vms_files_can_be_restored`.

**Cost.** It is larger by their size.

**Tried first.** It named no files. That [changed a VM's kernel](vm-moves-onto-another-kernel.md).
