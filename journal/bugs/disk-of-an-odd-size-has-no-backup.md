# A disk of an odd size had no backup

**Found** by the tester of backups, a model. QEMU refused a scratch file whose size was no multiple of 4,096.

**Cause.** It is written directly, in whole blocks.

**Fix.** The file is rounded up, beneath a node of the exact size.

**Test.** `a_disk_of_an_odd_size_is_backed_up` in `testing/system/cluster/vms/backup_limits.rs`.

**Cost.** The scratch file is under 4 KiB longer.
