# A VM's locks, clock and images

## The problem

Testers, who are models, used VMs as an operator would. `qemu-io` wrote to the disk of a paused VM that had moved. A VM that had been off for 20 s booted 21 s behind.
A delete left a backup's bitmap unusable. Eight qcow2 disks took 257 MiB that nobody had set aside.

| | Rejected | Chosen |
| --- | --- | --- |
| Locks | The supervisor holds QEMU's lock bytes itself. That covers the switch-over too, but locks out a QEMU of 0.4.0 at the other end. | `blockdev-set-active`, once the copy has the right to run, and again until it works. |
| Clock | `-rtc clock=host` lets an alarm ring under a hold, and changes what the stream's times mean. | The supervisor sets the clock through its ports before a boot's first instruction. |
| Time zone | Always UTC would undo, at each reboot, a guest that keeps local time. | An offset that the guest sets is kept if it is whole quarters of an hour. A host of 0.4.0 forgets it. |
| Delete | `quit` from the supervisor, which running VMs of 0.4.0 would never send | The daemon sends QEMU `SIGTERM`, and kills it after 5 s. Only for a deleted guest: a source that has been left would take its disks back. |
| Table caches | A cap that fits the old reserve is 4 MiB a disk, which covers 32 GiB of it. | 33 MiB more are set aside for each qcow2 disk, of running VMs too. |

We first meant to set the clock at a reset. A VM that is created paused has none, and booted late all the same.

**Cost.** A delete of a VM whose QEMU hangs takes 5 s longer. A boot makes 20 more calls to the monitor.
