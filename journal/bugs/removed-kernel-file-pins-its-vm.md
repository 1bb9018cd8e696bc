# A removed kernel pinned its VM

**Found by** the tester of VMs, a model.

**How it showed.** The kernel's file was removed. The VM, which has its own copy, could neither move nor start.

**Cause.** Every copy opened the path, although it did not use the bytes.

**Fix.** A boot file that the host lacks is an error only if no stream, snapshot or earlier QEMU brings it.

**Test.** `a_vm_whose_kernels_file_is_gone_moves_starts_and_is_restored`.

**Cost.** None known. It only removes a refusal.
