# An added disk gave the network card another address

**Found by** the tester who followed other projects' bug reports, a model.

**How it showed.** After `guest set --add-disk`, the card moved to the next PCI slot. A guest that names its cards by address then boots
without its network.

**Cause.** QEMU gives out slots in the order of the devices, and disks come first. Removing a disk shifts the cards too.

**Fix.** A change that would shift the cards writes their present slots into the definition, and QEMU places them first.

**Tests.** `an_added_disk_leaves_a_card_its_address` and `cards_keep_their_slots_as_disks_come_and_go`.

**Cost.** Releases up to 0.5.0 cannot read such a definition. The VM stays off their hosts, their clients show it without its definition, and
their supervisors refuse the change until the VM has moved. Other VMs get no such key. Later disks and the balloon still shift.
