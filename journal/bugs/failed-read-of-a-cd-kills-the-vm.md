# A failed read of a CD killed the VM, or gave it wrong data

**Found by** a tester, a model.

**How it showed.** A CD on SATA failed a read. The VM got its hold, and QEMU died at the resume. Under UEFI's own driver there was no hold, and hundreds of reads seemed to succeed with old data.

**Cause.** QEMU cannot retry a CD's request on SATA. And for a read without DMA it ignores `rerror=stop`, and reports an error that the firmware misses.

**Fix.** On SATA the guest is told of the error, as by a real drive. The runner reads QEMU's count of each SATA or IDE CD's failed reads, at each event and each second, and holds the VM when it rises.

**Still open.** That guest sees the failed reads until the hold, which without DMA takes up to a second. UEFI takes them for good ones. Only a layer under QEMU that never fails could hide them. A CD on SCSI has no such gap.

**Tests.** `a_vm_outlives_a_failed_read_of_its_cd_on_sata` and `a_failed_read_of_a_cd_without_dma_holds_its_vm`.

**Cost.** One question to QEMU each second, for a VM with such a CD.
