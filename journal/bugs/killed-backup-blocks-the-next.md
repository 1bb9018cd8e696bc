# A killed `backup take` blocked the next for a minute

**Found** as a known issue of 0.5.0.

**Cause.** The host cannot tell a dead reader from a slow one, and nothing remembered whose backup it was.

**Fix.** The command notes its request in its folder before it sends it. If the next one is refused, it holds that folder's lock, so the first is dead.
It repeats that request to learn the backup's id, and ends it. A take into another folder is still refused, since it cannot know that.
The tester of this fix, a model, ended a living backup from a copy of its folder, so the note also names the lock's device and inode.

**Test.** `a_killed_take_blocks_no_later_one_into_its_folder` in `testing/system/cluster/vms/backup_folders.rs`.

**Cost.** Each `backup take` writes one more small file, `.request`, in its folder. Not timed.
