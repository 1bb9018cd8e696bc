# Open: a stopped VM's retry sends its whole disk

**Found by** the tester of disks, a model.

**How it shows.** A stopped VM's move is cancelled after two thirds, and the retry to the same host sends everything. A paused VM's sends the rest. It costs only time.

**Cause.** What a source owes ends with its QEMU, which alone sees every write. A stopped VM's QEMU ends between the tries, and `qemu-img` may then write the disk.

**Not tried.** Keeping the debt while each file's inode and ctime stay the same. A write through a mapping, or within one tick of the clock, changes neither, and the destination would then
get a disk that is half old.

**Test.** `a_stopped_vms_retry_sends_only_the_rest_of_its_disk` is expected to fail.
