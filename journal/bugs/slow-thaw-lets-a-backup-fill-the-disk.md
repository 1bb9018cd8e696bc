# A slow thaw let a backup fill the storage

**Found** by the tester of backups, a model. The storage was full for 14 s, while a hook in the guest delayed its answer.

**Cause.** The thread that waited for the thaw was the one that checked the room.

**Fix.** Another thread checks it every 10 ms, for the scratch files' whole life.

**Test.** Only the tester's script shows this trigger, since a lab has no small file system. What follows the check is
covered by `a_backup_that_ends_in_a_long_discard_copies_no_more` in `testing/system/cluster/vms/backup_limits.rs`.

**Cost.** One more thread for each backup, which wakes every 10 ms. Not timed.
