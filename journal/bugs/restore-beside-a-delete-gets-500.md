# A restore that raced its snapshot's deletion got `failed`

**Found by** the tester of clients, a model.

**How it showed.** 16 of 80 such restores got 500 and "No such file", in place of `not_found`. Nothing was left behind.

**Cause.** The daemon finds the file, and the guest's process opens it later.

**Fix.** After a start that failed, the daemon looks for the file again, and answers `not_found` if it is gone.

**Test.** `cluster::snapshots::a_restore_that_loses_the_race_with_its_snapshots_deletion_gets_not_found`.

**Cost.** None.
