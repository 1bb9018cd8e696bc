# An ejected disk ended a VM's backups

**Found by** a tester, a model.

**How it showed.** A guest powered off the slot of one disk. Every later backup of that VM failed with "Device 'drive1' not found".

**Cause.** A backup gives each writable disk's device a filter, and that device was gone.

**Fix.** Nothing writes such a disk, so it is read without a filter, like a read-only one.

**Test.** `a_vm_whose_guest_has_ejected_a_disk_has_backups`.

**Cost.** One monitor command for each writable disk of a backup.
