# A UEFI VM could not move to a host with a newer OVMF

**Found by** the tester who followed other projects' bug reports, a model.

**How it showed.** The destination had no 2M firmware, and refused a running VM with such a store.

**Cause.** It opened its own code, although the stream brings the source's.

**Fix.** A boot file that the host lacks is an error only if no stream, snapshot or earlier QEMU brings it.

**Test.** `a_vm_moves_to_a_host_that_has_no_code_for_its_store`.

**Cost.** None known. It only removes a refusal.
