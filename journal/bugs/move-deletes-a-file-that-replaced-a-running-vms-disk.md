# A move deleted the file that had replaced a running VM's disk

**Found by** the tester of leads and known bugs, a model.

**How it showed.** An image that was put there for the VM's next start was gone after a drain.

**Cause.** That of [its twin](move-deletes-an-image-that-it-never-sent.md).

**Fix.** The same.

**Test.** `a_move_removes_no_file_that_has_replaced_a_local_disk`.

**Cost.** That of its twin: such a move aborts, and only after its copy.
