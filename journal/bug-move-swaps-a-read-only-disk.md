# A move gave a VM another file as its read-only disk

**Found by.** The testers of real VMs and of system interfaces, both models.

**How it showed.** A new image was renamed over one that a VM had open. After a move or a restore, the guest read other
bytes from the same sector.

**Cause.** Only writable disks were marked and checked.

**Fix.** Readers take a mark too, and a destination refuses a disk that has neither its source's mark nor any QEMU's
lock. The second is for VMs of 0.3.0, which take no mark. Another VM's lock would satisfy it, so each move and snapshot
also carries the size and time of each read-only disk, which are compared wherever the source's mark was not seen.

**Test.** `cluster::vm_files::a_vm_is_neither_moved_nor_restored_onto_another_edition_of_its_read_only_disk`.

**Cost.** A VM whose image was replaced cannot move until it is put back. If another VM uses the new image, the refusal
comes only at the final pause. A digest would be surer than size and time, but would read the whole disk at each move.
