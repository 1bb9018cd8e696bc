# A move spoiled a SCSI command that had failed

**Found by** a tester, a model.

**How it showed.** A full disk held a VM in a WRITE SAME. After a move it wrote zeros in place of its pattern, or QEMU crashed on an older machine type. With a discard, every move failed at its end.

**Cause.** QEMU saves too little of any command but a read, a write and a flush.

**Fix.** The source [reads the commands in its saved state](../state-that-the-stream-drops.md#failed-requests), before the copy and in the final pause, and refuses any other. So does the destination.

**Test.** `a_vm_moves_with_a_failed_scsi_write_and_stays_with_a_failed_discard`.

**Cost.** Such a VM stays until its disk has room or it is rebooted. A dry run does not name it yet.
