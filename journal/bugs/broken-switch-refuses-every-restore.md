# A broken power switch refused every restore

**Found** by the tester of upgrades, a model. With wrong logins in the fence file, `backup restore` was refused on every host, though `guest create` worked.

**Cause.** The check that spares a restore its upload to a closed host took any of the host's problems for a refusal.

**Fix.** It asks whether the problem keeps guests away.

**Test.** `a_broken_switch_keeps_no_restore_away` in `testing/system/cluster/vms/backup_folders.rs`.

**Cost.** None known. It only removes a refusal.
