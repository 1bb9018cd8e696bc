# State that QEMU's stream drops

**Problem.** QEMU 10.0 does not move three things: whether a disk's write cache is on, the data of some failed SCSI commands, and the chipset's lock on SMRAM.
Testers, all models, showed each on 0.6.0. With the cache, 32 of 32 writes that `fsync` had confirmed were lost when the destination's QEMU died.
QEMU stays stock, and its monitor has no command that sets a device's cache.

## The write cache

| Option | Result |
| --- | --- |
| Refuse to move such a VM | It is ordinary use, and blocks drains. |
| `write-cache=off` on the destination | Tried on QEMU alone: right 6 of 6 times on virtio and SCSI, and 0 of 9 on IDE and SATA. On virtio it also outlasts the guest's reboot. |
| `reopen -c` of the monitor's `qemu-io` | Read: it refuses a disk that has a device. |
| Sync below the device, with `O_DSYNC` | It leaves a qcow2's tables in QEMU's memory. |
| `config-wce=off` at boot | It changes the hardware, and helps no running VM. |
| Plug a SCSI disk in just before the load | It works on QEMU alone, in 1 ms. Read: the disk's section would then follow `globalstate`, by which a save finds its end. |
| **One way for each bus** | Chosen. |

- **IDE and SATA.** The stream has the guest's belief, in word 85 of the disk's identity, and QEMU reads byte 85 in its place. Source and destination both copy the bit there.
  That needs no word from the source, so it serves for libvirt, for 0.6.0 and for a VM that an earlier move has already misled.
- **Virtio.** After the load, one byte is written to the disk's configuration through its PCI window. The stream has the configuration that the guest last saw, and QEMU follows that after any write.
  So for a source that says nothing, a write to the capacity, which QEMU ignores, restores the setting.
- **SCSI.** No stream has it. The source asks `query-block` as the move begins, and the destination's QEMU is started again with that. A source of 0.6.0 cannot be asked, so all its SCSI disks sync.
  libvirt's QEMU is asked before an import. A guest that turns the cache off between that and the handoff is still missed.

The source asks again in the final pause, and the destination checks its own `query-block` against that before it says that it has the VM. A SCSI cache that was turned off in between aborts the move, and the next one has it.
A cache is only ever turned off. libvirt and 0.6.0 can do none of this, so a VM that needs it is not sent there.

## Failed requests

| Option | Result |
| --- | --- |
| Refuse every VM with a failed SCSI request | Leaving a full disk is what such a move is for, and plain writes survive it. |
| **Read the commands in the saved state** | Chosen. Reads, writes and flushes move. The destination checks too, for a source of 0.6.0. |
| Retry on the real disk before a reset | It fails for as long as the disk is full, so the reboot would wait. |
| End QEMU in place of the reset | It would end moves and backups, and the next start could fail. |
| **Retry into a `null-co` node, with the vCPUs parked** | Chosen. The guest was promised nothing, and is reset before it runs. Virtio and SCSI drop the request in a reset by themselves. |

`io-status` cannot tell whether a request waits, and nor can the run state. The saved state can, so a reset of a VM with ATA drives saves that first.

## Mistakes

- One null node for all drives: QEMU refused the second writer, and that ended the supervisor. The first test missed it, since its guest was held for a write to another disk.
- The search for a section's end looked one match ahead, and so to the end of the state for each section. With 64 MiB of pictures, a blackout took 20 s.

## Cost

One `query-block` in each final pause of a VM with a writable disk, beside the last scan, and a few scans of the devices' state. About 30 monitor commands for each virtio disk that has its cache off, or comes from 0.6.0 or libvirt.
One more start of QEMU, before the copy, for a SCSI disk that has it off. None of these has been timed. The preface, the saved state and the terms have one new field each.
