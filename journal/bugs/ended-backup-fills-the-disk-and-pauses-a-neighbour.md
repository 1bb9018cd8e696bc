# A backup that had ended filled the storage

**Found** by the tester of backups, a model. A guest discarded its disk. The backup ended with 5% free, its scratch file took
the rest, and a neighbour got a disk error.

**Cause.** QEMU copies a request's whole range, and only an error stops it.

**Fix.** Once a backup is over, its scratch file is emptied, grown to the largest size that its file system has, and set to
append. QEMU shares that flag, so its next write fails, which breaks the snapshot and lets the guest go on. A limit on
discards would change the device under running guests.

**Test.** `a_backup_that_ends_in_a_long_discard_copies_no_more` in `testing/system/cluster/vms/backup_limits.rs`.

**Cost.** None known. It acts only on a backup that is over.
