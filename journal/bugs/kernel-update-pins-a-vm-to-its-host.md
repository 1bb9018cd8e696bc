# A kernel update pinned a VM to its host

**Found by.** The tester of the fixes to reboots and VMs, a model, before the fix that caused it was released.

**How it showed.** After its initrd was replaced, the VM could never move, and its drain was blocked.

**Cause.** Every move demanded the same bytes.

**Fix.** [The files travel with the VM](../a-vms-files-travel.md).

**Test.** `cluster::vm_files::a_vm_boots_from_its_own_initrd_after_an_update_a_move_and_a_recovery`.

**Tried first.** Only a move in the first ten seconds after a reset demanded them. That [changed a VM's kernel](vm-moves-onto-another-kernel.md).
