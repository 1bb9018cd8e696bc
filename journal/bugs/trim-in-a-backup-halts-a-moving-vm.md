# A discard during a backup halted a moving VM

**Found** by the tester of backups, a model. It stood still for about 4 s, and the move reported 25 ms.

**Cause.** The move ended the backup, whose teardown waited in QEMU's main loop for the discard's copy.

**Fix.** [The copy now stops when the backup ends.](ended-backup-fills-the-disk-and-pauses-a-neighbour.md)

**Test.** `a_backup_that_ends_in_a_long_discard_copies_no_more` in `testing/system/cluster/vms/backup_limits.rs`.

A pause waited for the same copy. The backup now ends once a pause has waited for 100 ms and 64 MiB, as
`a_backup_gives_way_to_a_pause_that_its_copy_holds_up` shows. In the script the guest still stood for 0.4 and 0.7 s on a busy
machine, against 0.2 s in its control. That rest is not counted in `blackout_ms`.

**Cost.** A backup fails if its copy holds up a pause for that long.
