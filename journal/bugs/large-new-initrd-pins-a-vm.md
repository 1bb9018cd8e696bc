# A boot file that QEMU could not use pinned a VM

**Found by** the second tester of real VMs, a model.

**How it showed.** The initrd under a VM's path was replaced by one larger than its memory, or the kernel by an empty file. The VM would never have read them, but every move failed.

**Cause.** A destination starts its QEMU before the stream brings [the VM's own files](../a-vms-files-travel.md), and gave up if that failed.

**Fix.** It then starts one without boot files, and replaces that when they have come. A stream from 0.3.0 brings none, and is refused with QEMU's complaint.

**Test.** `cluster::vm_files::a_vm_moves_although_qemu_cannot_start_with_the_kernel_under_its_path`.

**Cost.** Such a move starts QEMU three times. A file that is missing or above 1 GiB is still refused, by its name.
