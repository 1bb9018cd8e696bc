# A daemon that restarted overlooked a stuck QEMU

**Found by** the model that fixed [the same without a restart](host-is-safe-while-a-deleted-vms-qemu-remains.md), by reading.

**How it showed.** A VM was deleted while its QEMU could not end. Its host's daemon restarted, and a drain then called the host safe to reboot.

**Cause.** A daemon finds its guests by their supervisors' command lines. That supervisor had gone, and a dying QEMU shows no command line.

**Fix.** The daemon notes each VM's process group in its runtime folder until the group is empty. The next daemon adopts a group that has lost its leader as a copy that does
not answer, and is gone when its last member is. The note has the session and the leader's start time, so a number that was given again is not mistaken.

**Test.** `cluster::vms::faults::a_daemon_that_restarts_still_waits_for_a_deleted_vms_qemu`.

**Cost.** A small file in memory for each VM. A QEMU that was already stuck under a daemon of 0.3.0 has none.
