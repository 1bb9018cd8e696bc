# UEFI's variables

QEMU keeps the variables in a flash device, which is memory backed by the `nvram` file. That device does three unhelpful things. It
marks no page dirty, it never syncs its file, and it reports a failed write only on standard error. A QEMU that has loaded a stream also
writes its whole flash over the file when it first runs.

## Moves

The source hashes each page of the flash that passes in QEMU's stream, and adds those that differ just before the stream's last record of
memory. So a destination of any release gets them, and the stream's digest covers them. A UEFI VM's stream is parsed and copied once more, and the final
pause reads 528 KiB.

A supervisor of 0.5.0 does none of this, and sends each VM's first move after an upgrade. A source now says that it has mended the flash. If it
does not, the destination reads the `nvram` file, which has every write, into its QEMU's flash before it verifies the copy. It reads qcow2
itself, since that QEMU has stale tables cached and may not take the image yet. A VM without an `nvram` has no such file. From an old source
its variables can still arrive stale, until its next start gives it blank ones.

Four VMs that 0.5.0 had started, with shared and local stores, then made 200 moves while they stored 2,866 values and were rebooted now and
then. Every move committed, and each of the 32 boots found the last confirmed value.

## Power cuts

| Weighed | Result |
| --- | --- |
| **QEMU syncs each write (`cache=directsync`)** | Chosen, since it is exact. But OVMF writes byte by byte. A first boot makes about 15,000 writes, and took 24.5 s in place of 7.7 s on a busy machine with a fast disk. Each write holds QEMU's big lock. |
| The supervisor syncs when inotify tells of a write | Built first, and removed. The guest never waited, but a variable was lost if the power failed within one sync of its confirmation. |

To make it cheap, the supervisor traps QEMU's writes and syncs of that one file. QEMU is lent the file under a number that it cannot exchange, so the filter can tell it from the disks.

- A write that repeats the last one is not made. That holds for any firmware, and is most of a rewrite of the store, which programs erased bytes with their own value.
- A write that only adds to the used part of the last sector is made, and its sync is put off.
- Any other write is synced, and so is all before it. OVMF commits each variable with such a write: it changes a byte of state in the header.

So at most one sector is unsynced, and a power cut leaves the file as it was at some instant. Another firmware that committed by appending would lose that last write.
Without a trap, as in some containers, every write is synced. A frozen supervisor now stalls a guest that writes a variable.

## Failed writes

The runner reads QEMU's standard error four times a second and at each stop, and takes a `disk_error` hold. By then the guest may have been
told of success, but the flash has the value. A resume first copies the whole flash to the image with a block job, which keeps qcow2's tables
and the dirty bitmaps right. A power-off of the guest's waits behind that hold, since it would end the only copy.
