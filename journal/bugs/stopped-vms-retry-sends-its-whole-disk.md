# A stopped VM's retry sent its whole disk

**Found by** the tester of disks, a model.

**How it shows.** A stopped VM's move is cancelled after two thirds, and the retry to the same host sends everything. A paused VM's sends the rest. It costs only time.

**Cause.** What a source owes ends with its QEMU, which alone sees every write. A stopped VM's QEMU ends between the tries, and `qemu-img` may then write the disk.

**Fix.** The debt outlives that QEMU, and counts if [the guest has not run](retry-loses-a-guests-zeroing.md) and each file has the inode, size and ctime that it had when its bitmap began. A file that had changed within a tick of the clock
before that has no such stamp, since another write could leave its time as it is.

**Test.** `a_stopped_vms_retry_sends_only_the_rest_of_its_disk`, and `a_stopped_vms_retry_sends_what_a_tool_has_written_meanwhile`.

**Left.** Renaming changes the ctime, so a try that had already copied the whole disk spares the next nothing. [Writes through a mapping](retry-skips-writes-through-a-mapping.md) needed a later fix.

**Cost.** A source keeps the debt between tries, and reads each file's stamp. Not timed.
