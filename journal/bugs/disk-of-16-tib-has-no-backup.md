# A thin disk of 16 TiB has no backup on ext4

**Found** by the tester of limits, a model. Each is refused with "File too large".

**Cause.** The scratch file is raw, and has the disk's whole size.

**Open.** A qcow2 scratch file would fit, but the guest's flushes would write its tables, and share their errors. It was not
tried. The test found a twin, which is fixed: under a limit on file sizes, the attempt killed the supervisor, and so the VM.

**Test.** `a_thin_disk_that_is_larger_than_any_file_is_backed_up` in `testing/system/cluster/vms/backup_limits.rs` is
expected to fail.
