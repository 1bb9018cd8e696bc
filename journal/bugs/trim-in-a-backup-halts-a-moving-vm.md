# A discard during a backup halted a moving VM

**Found** by the tester of backups, a model. It stood still for about 4 s, and the move reported 25 ms.

**Cause.** The move ended the backup, whose teardown waited in QEMU's main loop for the discard's copy.

**Fix.** [The copy now stops when the backup ends.](ended-backup-fills-the-disk-and-pauses-a-neighbour.md)

**Test.** `a_backup_that_ends_in_a_long_discard_copies_no_more` in `testing/system/cluster/vms/backup_limits.rs`.
