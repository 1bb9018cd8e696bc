# A namesake on the destination froze the VM

**Found by** the tester of disks, a model.

**How it showed.** During a move, somebody put a file under the disk's name in the destination's folder. The move committed, and the VM ran nowhere.

**Cause.** The name was checked only at the start. The renaming after go failed, the folder then counted as unreadable, and so the host might not renounce.

**Fix.** The destination [looks at the names again before ready](../ready-is-tried.md). If the file comes later still, the refused renaming leaves the host sure of its own file, and it
renounces. The other file is never touched.

**Test.** `a_vm_stays_if_its_disks_name_is_taken_during_the_copy_or_after_go`.

**Cost.** A look at the names in each final pause of a VM with local disks. Not timed.
