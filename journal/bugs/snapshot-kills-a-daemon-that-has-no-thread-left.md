# A snapshot ended a daemon that had no thread left

**Found by.** The tester of the record, a model. 0.3.0 did not have it.

**How it showed.** The daemon panicked at the first snapshot.

**Cause.** `spawn_blocking` panics if it has no thread and cannot start one. The test missed it, since a thread was left
over from the create.

**Fix.** The guests' driver uses `off_thread`, which then runs the work on the caller's thread.

**Test.** `cluster::sick_hosts::a_daemon_that_can_start_no_thread_fails_a_snapshot_and_sends_its_guest_away` now
restarts the daemon first.
