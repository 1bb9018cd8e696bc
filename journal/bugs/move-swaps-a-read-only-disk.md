# A move gave a VM another file as its read-only disk

**Found by.** The testers of real VMs and of system interfaces, both models.

**How it showed.** A new image was renamed over one that a VM had open. After a move or a restore, the guest read other
bytes from the same sector.

**Cause.** Only writable disks were marked and checked.

**Fix.** Readers take a mark too. Each move and snapshot carries the size and time of each read-only disk, which are always
compared. A source of 0.3.0 has neither, and is [judged by its QEMU's lock](upgrade-pins-a-sleeping-vm.md).

**Test.** `cluster::vm_files::a_vm_is_neither_moved_nor_restored_onto_another_edition_of_its_read_only_disk`.

**Cost.** A VM whose image was replaced cannot move until it is put back. A digest would be surer than size and time, but would read the whole disk at each move.
