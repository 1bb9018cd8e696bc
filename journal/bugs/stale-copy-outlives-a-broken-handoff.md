# A stale copy outlives a broken handoff with libvirt

**Found by** a tester, which is a model, on 0.6.0. The daemon died as a handoff ended, libvirt ran the VM, and its owner switched it off. The next daemon kept our copy in doubt. A resume ran old memory on newer disks. After a reboot, an incremental backup and a continued move lacked libvirt's writes, and the move deleted the only right file.

**Cause.** Doubt kept the same QEMU, with its memory and bitmaps, and never looked at the disks. It also came before the commit in the rules.

**Fix.** A committed export that has run is libvirt's. Otherwise the supervisor notes each image's size and time at the end of the stream. If one has changed, the copy is switched off. Any doubt ends the records of changed blocks.

**Test.** `memory_is_dropped_once_libvirt_has_written_its_disks`.

**Cost.** One `statx` for each image in an export's pause. A block device or an image with bitmaps shows nothing, so such a copy stays paused, and the message warns of it. For a supervisor of 0.6.0 the daemon notes the times just after the stream, and leaves a VM with newer disks to libvirt. If it dies before that, the copy is doubted as before.
