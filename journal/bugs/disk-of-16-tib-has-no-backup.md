# A thin disk of 16 TiB had no backup on ext4

**Found** by the tester of limits, a model. Each was refused with "File too large".

**Cause.** The scratch file was raw, and had the disk's whole size.

**Fix.** Where no file can be so long, it is a qcow2 image, with 1 MiB of cache for its tables. All other disks keep the raw file, which has no
tables whose writes could fail. The test also found a twin: under a limit on file sizes, the attempt killed the supervisor, and so the VM.

**Tests.** `a_thin_disk_that_is_larger_than_any_file_is_backed_up` and `a_huge_thin_disks_backup_has_what_the_guest_overwrites_meanwhile` in
`testing/system/cluster/vms/backup_limits.rs`.

**Cost.** Such a backup has qcow2's tables to write, and 1 MiB of cache for them. Not timed.
