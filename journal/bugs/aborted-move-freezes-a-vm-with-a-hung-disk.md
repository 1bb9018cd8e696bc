# An aborted move froze a VM with a hung disk

**Found by** the tester of VM operations, a model. A VM with one hung disk still served the network. After a move had aborted, no vCPU ran until
the disk was back. The guest showed `executing: true`, and the move a blackout of 227 ms. A refused pause did the same.

**Cause.** QEMU's `stop` halts the vCPUs, and then drains and flushes the disks in its main loop. No command is served meanwhile, so nothing can undo it.

**Fix.** While a pause waits, the runner keeps the VM running until the two things have returned for which `stop` would wait. Requests in flight are
QEMU's threads that `/proc` shows in a disk call. The flush is the supervisor's own, made only if the guest has written since the last. If the pause is refused
first, `stop` is never sent.

**Rejected,** by reading. `query-blockstats` shows no request in flight. A virtqueue's counts go on changing while one write is stuck and reads pass.
A flush through the monitor blocks the main loop, as `stop` does.

**What is [left](disk-that-hangs-in-the-stop-halts-its-vm.md).** A disk may begin to hang between the check and the stop. Stock QEMU has no way to halt vCPUs for a move without that drain.
For this, a copy's status says how long its vCPUs have not run although they may. `executing` is false after 250 ms of that, and an aborted move's
blackout stays open until the VM runs.

**Tests.** `a_vm_with_a_hung_disk_runs_on_after_a_refused_pause_and_an_aborted_move`, `a_vm_that_does_not_run_after_an_abort_is_not_said_to`.

**Cost.** Stopping a VM with disks reads its threads in `/proc`, and may flush twice. It runs during the first, but that counts in `blackout_ms`.
VMs that 0.3.0 started get the fix when they have moved.
