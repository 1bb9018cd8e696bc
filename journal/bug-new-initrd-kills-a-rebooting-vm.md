# A new initrd killed a VM at its next reboot

**Found by.** The tester of system interfaces, a model.

**How it showed.** A smaller initrd was copied over the one in use. The next reboot lost the VM.

**Cause.** QEMU maps the file, and reads it at each reset.

**Fix.** QEMU gets a sealed copy in memory of the kernel and the initrd. Their digests go with each move and snapshot,
and another edition is refused.

**Test.** `cluster::vm_files::a_vm_reboots_from_the_initrd_that_it_started_with_and_moves_to_no_other`.

**Cost.** Each VM keeps both files in memory. A VM whose kernel was replaced cannot move until it is put back, and
learns that at the final pause.
