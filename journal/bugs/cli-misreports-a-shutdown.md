# The CLI misreported a shutdown

**Found** by the tester of VMs, a model. `guest shutdown` succeeded for a VM that had panicked instead. Its repeat after a start waited out the timeout, and advised `--force`.

**Cause.** It looked only at the guest's present state.

**Fix.** It fails at a panic that follows the shutdown, unless that was forced. If the history shows that the guest has been off since, it says so at once.
That is still a failure, since the caller may go on to change the disks.

**Tests.** `power_is_cut_only_by_force_and_then_even_from_a_qemu_that_hangs` and the first test in `testing/system/cluster/vms/power.rs`.

**Cost.** One more call. A repeat whose shutdown has left the guest's history still waits, and gets the old message.
