# Open: an added disk gives the network card another address

**Found by** the tester who followed other projects' bug reports, a model.

**How it showed.** After `guest set --add-disk`, the card moved to the next PCI slot. A guest that names its cards by address then boots
without its network.

**Cause.** QEMU gives out slots in the order of the devices, and disks come first. Removing a disk shifts the cards too.

**Fix.** None was built. Each host derives the slots from the definition, so that needs a key for them. Nodes and clients of 0.5.0 cannot
read a definition with an unknown key, so the key must wait for a higher ledger format.

**Test.** `an_added_disk_leaves_the_other_devices_their_addresses`, which is expected to fail.
