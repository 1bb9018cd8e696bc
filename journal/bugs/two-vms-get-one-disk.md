# Two VMs got one disk

A block device with two names went to two VMs. And a tester, a model, gave a stopped VM's image to a new VM while the first one's host was off.

**Cause.** The ledger knew a device only by its path, and an image not at all. A lock belongs to one node of a device, and ends with its host's power.

**Fix.** The ledger keeps a second VM off every shared path that one of the two would write, and off the partitions of a disk. A host takes a device only
under the name that udev derives from its identity, or through the kernel's own node if it has none.

Storing identities in the ledger was weighed. But a hook may map a device only once the VM is placed, so the claim would come after the start.

**Tests.** `no_create_or_change_takes_the_disk_of_a_vm_whose_host_is_off`, and `a_block_device_has_one_vm_which_moves_only_where_its_name_leads_to_the_same`.
The names for LVM, multipath, NVMe and RBD have met only a made-up `/sys`.

**Later.** A volume that was renamed was a new one to the ledger. That now knows each writable image by its [identity](../image-identity.md) too, and every create asks its host for those of its files.
`a_lost_vm_keeps_an_image_whose_volume_is_renamed` was an expected failure. A hard link in another folder is still found only once the other VM's host is silent.
A recovery now [checks its devices](recovery-boots-another-block-device.md). For links and restores, see [the claims on files](../claims-on-files.md).
