# A grown volume ended its VM's backups

**Found** by the tester of users' reports, a model. Each failed until the VM was restarted.

**Cause.** The size came from the file.

**Fix.** It comes from QEMU.

**Test.** `a_volume_that_has_grown_is_backed_up_as_its_guest_has_it` in `testing/system/cluster/vms/backup_limits.rs`.

**Cost.** None known. No field or refusal is new.
