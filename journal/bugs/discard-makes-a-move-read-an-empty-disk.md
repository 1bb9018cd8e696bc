# A discard made a move read a whole empty disk

**Found by** the tester of disks, a model. A guest discarded a thin local disk of 1 TiB during its move. That move aborted with hundreds of GiB left, and so did the next.

**Cause.** QEMU's bitmap shows a discard as a write, and all that it showed was read.

**Fix.** Long written runs are searched for holes. A hole is owed only where some attempt has sent something, or where it hides a base.

**Test.** `a_move_reads_no_holes_that_a_discard_has_left_and_frees_what_it_had_sent`.

**Cost.** Up to 512 KiB of memory for each TiB that has been sent.
