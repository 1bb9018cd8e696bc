# `guest recover` said that a rebooted VM goes on

**Found by** the tester of VM operations, a model. A saved VM with a writable disk was recovered. The answer said that it "goes on from its saved copy", but it booted,
and its memory was lost.

**Cause.** The warning depended only on whether the request said `afresh`. Such a VM's memory is never saved, since the other copy may have written to its disks.

**Fix.** The warning follows the VM's definition, by the same rule as the supervisor: it boots again from its disks, and its memory is lost.

**Test.** `the_recovery_of_a_saved_vm_with_a_writable_disk_says_that_its_memory_is_lost`.

**Cost.** None.
