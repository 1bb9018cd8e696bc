# A removed disk stayed locked

**Found by** the tester of disks, a model.

**How it showed.** A disk was taken from a stopped VM, and no other VM could have it until the first had started.

**Cause.** The runner kept descriptors of its last QEMU's disks, and those carry the marks.

**Fix.** It drops them when QEMU ends.

**Test.** `a_disk_that_is_taken_from_a_stopped_vm_is_free_for_another`.

**Cost.** None known. No field or refusal is new.
