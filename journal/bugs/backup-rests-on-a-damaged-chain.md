# `backup take` builds on a chain that is known to be damaged

**Found by** the tester of the operator's tools, a model.

**How it shows.** Take a backup, and change one byte of its data. `backup verify` says that it is damaged. The next `backup take` writes an incremental one and exits with
0, and `backup restore` refuses that one too. By the code, that goes on until the next full backup.

**Cause.** `can_bear_more` in `cli/stillpoint/src/client/backup/take.rs` checks only that the chain's files have their sizes, and `verify` leaves no note of what it
found.

**Fix.** `take` verifies the chain first, and makes a full backup if that fails.

**Test.** `no_backup_rests_on_a_damaged_one` in `testing/system/cluster/vms/backup_folders.rs`.

**Cost.** Each incremental backup reads its whole chain from the folder.
