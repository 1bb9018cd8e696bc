# A clone that has discarded its disk misses its deadline

The tester of disks, a model, found this. A clone of 1 TiB with 4 MiB of data did not move in a minute.

**Cause.** All that its top layer has allocated is read, zero clusters too.

**Open.** No fix was tried. The sender should list `base:allocation` as well, and send zero ranges unread.

**Test.** `a_clone_that_has_zeroed_its_disk_moves_at_once` is expected to fail.
