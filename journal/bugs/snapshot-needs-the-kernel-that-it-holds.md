# A snapshot needed the kernel that it holds

**Found by** the tester of backups, a model.

**How it showed.** Without the kernel's file, the restore was refused.

**Cause.** As for [a move](removed-kernel-file-pins-its-vm.md).

**Fix.** A boot file that the host lacks is an error only if no stream, snapshot or earlier QEMU brings it.

**Test.** `a_vm_whose_kernels_file_is_gone_moves_starts_and_is_restored`.

**Cost.** None known. It only removes a refusal.
