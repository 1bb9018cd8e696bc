# A read error in a handoff took a qcow2 disk away for good

**Found by** a tester, a model.

**How it showed.** A shared qcow2 image failed a read as a move ended. The VM ran on with no hold, and every request to that disk failed, also after the repair.

**Cause.** QEMU opens a qcow2 image anew when it takes it, and drops the node's driver if that fails. Our next `cont`, 5 ms later, then succeeded.

**Fix.** After any failure to take the images, and after any stream, the runner asks QEMU for its nodes before the guest may run. If one is lost, it gives the device a stand-in,
removes the node, and adds it again. While that fails the VM has a `disk_error` hold. Reading the header beforehand would have left a race, and the tables unread.

**Test.** `a_qcow2_image_that_cannot_be_read_in_a_switch_over_works_once_it_can`, for an abort and a commit.

**Cost.** Nothing in a sound move. The next backup of a mended VM is full, since the bitmaps go with the node.
