# A power cut lost UEFI variables that were seconds old

**Found by** the tester of crossed features, a model.

**How it showed.** On btrfs, a host lost power 3 s after its guest had stored a variable. The next boot lacked it.

**Cause.** Nothing synced the `nvram` file while its VM ran.

**Fix.** A thread of the supervisor syncs it after each write.

**Test.** `a_write_is_followed_by_a_sync_whose_failure_shows`.

**Left.** The sync follows the confirmation, by the time that one sync takes. [UEFI's variables](../uefi-variables.md) says why the exact
way was not taken.
