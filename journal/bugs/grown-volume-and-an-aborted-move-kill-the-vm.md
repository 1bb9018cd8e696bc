# A grown volume and an aborted move spoiled the next backup, or killed the VM

**Found by** two testers, both models.

**How it showed.** A VM had had a backup. Its shared raw volume grew, and a move aborted in its final pause. The next backup was incremental, had another size than its parent, and could not be restored. A write to the new space killed QEMU.

**Cause.** QEMU reads an image's size anew when it takes it back, and leaves its bitmaps as short as they were.

**Fix.** QEMU gets each shared raw image with a fixed size, which is the one it has when QEMU starts. So an abort leaves the guest as it was. Dropping the bitmaps instead would have made the next backup full after every abort.

**Test.** `an_aborted_move_leaves_a_grown_disk_and_its_backups_as_they_were`. The fix costs nothing.
