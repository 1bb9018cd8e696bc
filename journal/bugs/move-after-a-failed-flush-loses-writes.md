# A move after a failed flush lost a local disk's writes

**Found by** a tester, a model.

**How it showed.** The host's device failed a write of a local raw disk of 10 MB. The VM was held, moved and resumed. Its sync succeeded, and the disk had the old data.
A VM also moved after its shared block device had failed the guest's flush, although the manual says that none does.

**Cause.** A local raw disk that ends within a page is written through the kernel's cache, which drops what it cannot write. Moves checked only shared disks for a failed flush.
And the kernel tells only the caller that a device's flush has failed, which was QEMU.

**Fix.** When QEMU reports a failed write or flush, the supervisor flushes that disk itself, and remembers a failure. A move of a VM with such a shared or cached disk is refused as it begins.
The final pause flushes the cached disks too, which shows a failed write-back that no guest has met yet.

**Not noticed.** A block device that fails one flush, and takes ours a moment later. QEMU's event does not tell a flush from a write, and a refusal after every failed write would keep VMs on sick hosts.

**Test.** `a_vm_stays_with_a_cached_local_disk_whose_flush_has_failed`.

**Cost.** Such a VM must be shut down before it moves.
