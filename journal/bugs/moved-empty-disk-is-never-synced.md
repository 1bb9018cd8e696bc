# A moved disk without data was never synced

**Found by** the tester of disks, a model.

**How it showed.** The destination lost power seconds after the move, and the image was corrupt.

**Cause.** The supervisor makes the image through the page cache, and QEMU flushes none to which it has not written.

**Fix.** The supervisor syncs each incoming file before the copy, also one that a retry reuses.

**Test.** `a_move_does_not_commit_before_an_unwritten_disk_is_synced`.

**Cost.** One sync for each disk, outside the blackout.
