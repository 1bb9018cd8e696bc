# A hung disk used up a host's reserve of threads

**Found by.** The tester of stress, a model.

**How it showed.** Under a limit on threads, 60 lists of snapshots on a hung disk left one thread, and the host's drain
was blocked.

**Cause.** Each call on the disk keeps a thread, and 64 were allowed, against a reserve of 32.

**Fix.** 16 are allowed.

**Test.** `disk::tests::a_disk_that_hangs_leaves_half_of_a_hosts_reserve_of_threads` in `engine/host`.

**Cost.** More than 16 calls on a host's disk at once now queue.
