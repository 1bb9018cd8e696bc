# Open: a disk that hangs in the stop halts its VM

**Found by** the model that fixed [the aborted move](aborted-move-freezes-a-vm-with-a-hung-disk.md), by reading.

**How it shows.** The disk answers the supervisor's check, and then not the flush in QEMU's `stop`. The pause is refused, and the VM stays halted until the disk is back.
It shows `executing: false`, and nothing is lost.

**Cause.** `stop` halts the vCPUs and waits for the disks in QEMU's main loop, which serves no command meanwhile.

**Mended.** The moment was longer than it need be. After a refused pause, the check skipped its flush for a guest that had not written since, though QEMU still owed its own.
`runner::disks::tests::a_disk_is_asked_for_a_flush_until_qemu_has_made_its_own` covers that.

**Considered,** by reading. A second check only moves the moment, since a busy guest always has a request in flight. Holding requests back with QEMU's throttle fails because the
drain lifts it. Freezing the vCPUs' threads from outside can catch one with QEMU's big lock. What should work is for the supervisor to serve the disks over NBD, and fail a request that hangs in a
stop. That puts it in the path of every request, and must order the retry behind a write that may still land. It was not built.

**Tried,** on bare QEMU, once vCPUs could be [parked](../making-a-vm-still.md). Park them, let the disks run dry, have QEMU flush each through an NBD export, and only then send `stop`. Every step before that can be given up.
With a guest that wrote all the time, 0 of 20 such stops used the disk, against 20 of 20 with parking alone. It was not built: every VM would need parking, and a lasting export on the one NBD server that backups and moves now start and stop.

**Test.** `cluster::vms::faults::a_vm_runs_on_if_its_disk_hangs_only_when_it_is_stopped`, which is expected to fail.
