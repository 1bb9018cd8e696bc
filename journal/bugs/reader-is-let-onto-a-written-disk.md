# A reader was let onto a disk that another VM writes

**Found by.** The tester of real VMs, a model.

**How it showed.** A VM was paused and moved. Another was then created with its disk as read-only, and the owner could
not be resumed.

**Cause.** Readers neither took nor tested a mark, and QEMU has no locks of its own after a paused move.

**Fix.** That of [logs and disks](serial-log-and-disk-share-a-file.md).

**Test.** `cluster::vm_files::a_disk_has_readers_or_one_writer_also_after_a_paused_move`.
