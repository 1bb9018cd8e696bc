# A snapshot that was answered "called off" was kept

**Found by** the tester of recoveries, a model, before 0.4.0 was released.

**How it showed.** Called off in its last flush, the call got `too_late`. The file then appeared under an id that the
job never learned.

**Cause.** The flush and the rename go on after the call that began them is dropped.

**Fix.** Once the file is whole and is being named, a call-off no longer changes the answer: the call returns the
snapshot. Removing the file afterwards was weighed, but a repeat could have been given it meanwhile.

**Test.** `scripts::captures::a_snapshot_that_is_called_off_in_its_last_flush_is_either_refused_or_kept`.

**Cost.** None: the guest's hold has ended by then.
