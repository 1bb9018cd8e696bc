# A move turned a disk's write cache back on

**Found by** a tester, a model, from reports about QEMU.

**How it showed.** A guest had turned its cache off, or had an IDE or SATA disk with `write_through`. After a move or an import it still sent no flushes. When QEMU died, all 32 writes that `fsync` had confirmed were gone.

**Cause.** QEMU's stream lacks the setting for virtio and SCSI, and its load reads the wrong byte for IDE and SATA.

**Fix.** [Each bus gets it back in its own way](../state-that-the-stream-drops.md), and the destination checks that before the handoff.

**Tests.** Those of `vms/write_caches.rs` and `vms/libvirt/write_caches.rs`.

**Cost.** The SCSI disks of a VM that comes from 0.6.0 sync every write, until it is stopped or its guest turns the cache on. A VM whose guest has turned off a virtio or SCSI cache cannot be exported, or move to 0.6.0.
