# Dating shared folders

**Problem.** [A copy of a shared volume booted](bugs/old-copy-of-a-shared-volume-boots.md) in place of the volume. Its files, names and mark were all the same.

| Option | Result |
| --- | --- |
| Remember the volume's device or file system id | Not built. A replica has the same id, and a device's number changes with each mount of NFS. |
| Remember each image's time of modification | Not built. A plain `cp` gives a later time, and a power cut can take back the time of a flushed write. |
| Put the folder's birth into `device_ids` | Not built. Hosts of 0.6.0 would refuse every such identity. |
| **A file that names its own birth** | Chosen for copies of files. It needs no memory, so it works on a host that never had the volume, and for a copy of any age. |
| **A count for each host, in the folder and then in its notes** | Chosen for replicas and rollbacks, which keep births. It rises every 30 s while the host has a VM there. The ledger has no part, so a fleet adds no load to it. |

Both are in `.stillpoint-ages`, under a name made from the folder's path and mark. So a folder that is made anew, or copied to another path, starts without a past.
A move checks neither, since its source's locks prove the folder.

**What is left.** A volume that goes back by less than 30 s looks like one that has lost power. So does any rollback to a host that had no VM there since.
Only a record of each flush outside the volume could tell them apart, at the price of a second sync in each of the guest's.

**Local disks** keep [their ticks](dating-local-disks.md), and their gap of five minutes. Two ways to narrow it were weighed, and neither was built.
Ticks every 30 s would be 1,300 writes a second to the ledger of 40,000 hosts. An image's time of change would show that it was overwritten in place after a power cut,
but `chown` and a repair by `qemu-img` move it too, and both must boot. `a_local_disk_that_is_overwritten_after_a_power_cut_does_not_boot` is marked as failing.
