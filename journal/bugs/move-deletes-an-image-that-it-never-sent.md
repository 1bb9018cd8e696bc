# A move deleted an image that it had not sent

**Found by** the tester of disks, a model.

**How it showed.** A stopped VM's image was replaced during its copy. The move committed with the old one, and removed the new.

**Cause.** The copy reads a descriptor, and the removal goes by name.

**Fix.** Once the files are named `.leaving`, the source's daemon requires the VM's lock on each. Otherwise the move aborts.

**Test.** `a_move_removes_no_file_that_has_replaced_a_local_disk`.

**Cost.** Such a move aborts only after its copy.
