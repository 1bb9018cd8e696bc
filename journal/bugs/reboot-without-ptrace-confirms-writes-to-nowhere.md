# Without ptrace, a reboot confirmed writes that went nowhere

**Found by** the tester of this release's fixes for VMs, a model. It was never released. A VM with an ATA disk was rebooted under a `disk_error` hold, on a host that forbids tracing or beside an operator's `strace`.
Its guest ran on, and up to 6,000 confirmed writes were lost.

**Cause.** A failed request is repeated on a disk that stores nothing, with the vCPUs parked. The failure to park them was ignored.

**Fix.** Without parking, the reset waits until the guest may run, and the request is repeated on the real disk. If it still fails, the hold returns.

**Test.** Only the tester's script, since the lab cannot forbid tracing.

**Cost.** On such a host the old boot runs for a moment more, and the reboot waits for the disk's repair.
