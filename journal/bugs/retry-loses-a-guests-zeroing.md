# A move's retry lost a guest's zeroing

**Found by** a tester of VMs, a model. No release has it.

**How it showed.** A stopped VM's move was cancelled. The VM was started, zeroed a part of its local qcow2 disk, and moved to the same host. There it read its old data again.

**Cause.** [The fix for a stopped VM's retry](stopped-vms-retry-sends-its-whole-disk.md) took an unchanged ctime to mean an unchanged disk. But zeroing changes only a table in QEMU's cache,
and no bitmap had recorded it. The ctime was also read before the bitmap began, so a plain write could fall between the two.

**Fix.** What a source owes outlives its QEMU only if neither that one nor the next has run the guest. The ctime is read once the bitmap records.

**Test.** `a_retry_sends_the_whole_disk_if_the_vm_has_run_since_although_its_file_is_unchanged`.

**Cost.** A retry sends the whole disk if the VM has been started or shut down since the last try, as in 0.5.0.
