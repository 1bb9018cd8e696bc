# Freed memory, block devices, VLANs and a hook

## Freed memory

A Linux of 512 MiB that had used and freed 384 MiB sent 467 MB, since QEMU cannot tell freed pages from used ones. With free page reporting it sent 69 MB.

| Option | |
| --- | --- |
| Free page hinting | QEMU skips the pages and leaves their content, so the two hosts' memory differs, and no comparison can cover it. |
| **Free page reporting** | The host discards them. They read as zeros on both hosts, and the source gets its memory back. |

QEMU discards a page without marking it dirty, also one that it has sent. The guest would not care, but the comparison would abort the move. No command stops the discards during a stream.
The page table does not show them either: one later write brings back a whole huge page of zeros. So the comparison sends such pages as zeros, and does not hold them against the log.
With `compare_memory` that is one more reading of the source's RAM in the final pause.

The device is a key of the definition, since both ends of a move must have the same. Release 0.4.0 refuses a key that it does not know. So a create adds it only while no host of that release runs VMs.

## Block devices

For files, a destination proves that it has the source's by seeing the source's lock. A lock on a device stays within its machine, and two hosts' own volumes can have one name.
Writing a token to the device would change the tenant's data. So a device is known by the name that its storage gives it, and one without such a name counts as its machine's own.
Names made from a model and a serial number are not trusted, since virtual disks repeat them. The ledger keeps a second VM off the path.

QEMU discards and zeroes blocks by `ioctl`, and a refusal would stop the VM. So it may make those, and a filter refuses the families that reach the driver or the whole disk.

## The hook

| Who calls it | |
| --- | --- |
| The daemon | It does not know a tap's name until the VM may already run, and would need notes on disk to clean up after its own death. |
| The supervisor | It can be killed, and gives up its right to change the network. |
| **A shell that the supervisor starts** | It cleans up when its socket and a pipe that QEMU holds have both ended. A lock keeps the next copy's `prepare` behind that. |

It costs one shell for each VM, on hosts that have a hook. Whatever kills a VM's whole cgroup also kills that shell.
