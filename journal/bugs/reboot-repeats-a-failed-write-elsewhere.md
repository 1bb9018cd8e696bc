# A reboot repeated a failed write on other sectors

**Found by** a tester, a model.

**How it showed.** A full disk held a VM in a write to IDE or SATA. After `guest reboot`, room and a resume, the disk's first sectors were overwritten, or QEMU aborted.

**Cause.** An ATA controller keeps the failed request through a reset, and repeats it with the registers of a controller that has been reset.

**Fix.** Before the reset it is [repeated into a node that stores nothing](../state-that-the-stream-drops.md#failed-requests), with the vCPUs parked.

**Test.** `a_reboot_ends_the_failed_write_of_an_ide_disk`.

**Left.** QEMU cannot run after a guest's own reset, so a request that fails just as the guest resets itself is still kept. Where tracing is forbidden, the guest runs for a moment before the reset, and can see its write succeed.

**Cost.** An operator's reboot of a VM with ATA drives saves its devices' state once.
