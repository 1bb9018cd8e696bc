# An upgrade forgot that a snapshot was deleted

**Found by** the tester of the operator's tools, a model, on 0.3.0.

**How it showed.** A snapshot was taken and deleted under 0.2.1. After the upgrade its repeat took another, where either release
by itself says `too_late`.

**Cause.** Since 0.3.0 a request with no file gets a new try, unless it was closed. Release 0.2 gave each request one try, and closed none.

**Fix.** Before its first snapshot of a process that 0.2 started, a daemon notes that process's epoch, in memory that outlives the daemon.
A repeat whose hold is no later is closed then. Closing all tries of such a process would have refused the retry of one that failed since.

**Tests.** The simulator's `captures::a_snapshot_that_was_deleted_under_version_1_is_not_taken_again`, and
`a_snapshot_of_version_1_that_has_failed_since_the_upgrade_is_tried_again`.

**After a move** the guest has a newer process, and nothing showed which release had answered. So a source now notes that epoch too, and hands it to each destination before the copy.
The test is `a_snapshot_that_was_deleted_under_version_1_is_not_taken_again_after_a_move`.

**Cost.** One more call in each move of such a guest. A destination of an earlier release does not take the note.
