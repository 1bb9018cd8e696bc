# A stop left a disk's command running

**Found by** the testers of the copy and of disks, which are models.

**How it showed.** Default moves lost the end of a long CD read or of a WRITE SAME, or killed QEMU in an UNMAP. Memory changed under a hold, and a snapshot could not be restored.
A pause, backup or move hung a VM for good if it was trimming an ATA disk, or if its firmware was reading a CD.

**Cause.** QEMU's drain holds back the next step of a command, and makes it afterwards or waits for it.

**Fix.** [One brake](../making-a-vm-still.md) for every stop and drain, and a second look before the seal.

**Tests.** `cluster::vms::bare_guest::commands` crosses 16 kinds of drive and command with pauses, moves, aborted moves, snapshots, backups and reboots. Eight rows failed without the fix.
That of WRITE SAME did not, since its command is too short. `a_second_look_finds_what_a_device_has_done_after_the_last_pages_were_read` covers the log.

**Cost.** See the same page. A pause is refused if a command outlasts it.
