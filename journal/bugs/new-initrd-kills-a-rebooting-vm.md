# A new initrd killed a VM at its next reboot

**Found by.** The tester of system interfaces, a model.

**How it showed.** A smaller initrd was copied over the one in use. The next reboot lost the VM.

**Cause.** QEMU maps the file, and reads it at each reset.

**Fix.** QEMU gets a sealed copy in memory of the kernel and the initrd. They [travel with the VM](../a-vms-files-travel.md).

**Test.** `cluster::vm_files::a_vm_boots_from_its_own_initrd_after_an_update_a_move_and_a_recovery`.

**Cost.** Each VM keeps both files in memory.

**Tried first.** Every move and restore demanded the same bytes. That [pinned VMs](kernel-update-pins-a-vm-to-its-host.md),
and [spoiled snapshots](snapshot-after-a-kernel-update-never-restores.md).
