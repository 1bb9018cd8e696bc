# A device and its partition went to two VMs

**Found by** the tester of disks, a model.

**How it showed.** A VM on `loop0p1` wrote over the data of one on `loop0`.

**Cause.** The ledger knew only udev's names for partitions, and each node has its own locks.

**Fix.** The ledger knows the kernel's names too. A host also looks for locks on a device's partitions, or on its whole disk.

**Test.** `a_device_and_its_partition_have_one_vm`.

**Cost.** A VM is refused a device whose partition, or whole disk, another VM has.
