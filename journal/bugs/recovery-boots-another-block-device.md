# A recovery booted from whatever block device had the path

**Found by** reading the manual against the promises, by a model.

**How it showed.** A VM on `/dev/vg0/db` was lost, and booted on a host where that name led to another volume. A stopped VM started on one too.

**Cause.** A move compares a device's identity with its source's. A lost VM has no source, and nothing had stored that identity.

**Fix.** The definition keeps it, as `device_ids`, and so it reaches every start, restart and recovery, and outlives a lost ledger. A hook may map the device only at
the launch. So the controller writes an empty map, if every node can read the key, and the supervisor fills it in. A create is then answered with the second edition,
once the ledger has it. A change stays one edition, and the ledger takes its host's form of that.

| Weighed | |
| --- | --- |
| Each host remembers its devices | It misses a recovery on another host, which is the likely case. |
| The ledger's record keeps it | Each kind of launch must then carry it, and a lost ledger forgets it. |
| Refuse a device that has no identity | No VM on a ZFS volume or on DRBD would come back after its host's reboot. |

**Tests.** `a_lost_vm_boots_only_from_its_own_block_device` and `an_added_device_is_replaced_only_on_the_operators_word`. Both use loop devices.

**Twins.** `/sys` names no ZFS volume and no DRBD resource, so any host's passed for the VM's. Such a device is now known by a hash of its machine's id, and its VM is recovered only there:
`a_device_without_an_identity_is_not_that_of_another_machine`. And a tester of VMs, a model, found that a restore dropped the snapshot's identities:
`a_snapshot_is_restored_with_the_identities_of_its_devices`.

**That tester's script** is `restored-vm-boots-another-block-device`.

**Cost.** A VM on DRBD must be made anew to go to the other host. Release 0.5.0 cannot read such a VM: its clients show it without its definition, and its nodes cannot run or move it. A device that is replaced on purpose
needs one `guest set`. A VM that 0.5.0 started must move before it gets a device.

**Later.** Two ZFS volumes of one machine passed for each other, and all hosts without a machine id counted as one.
ZFS volumes and DRBD resources are known by the names that udev has for them, as
`volumes_of_zfs_and_drbd_are_told_apart_and_still_answer_to_their_old_placeholder` checks with made-up records; we had neither to test with. A missing machine id is an error.
A new device without an identity is refused, unless its entry says `path`. A VM that already has such a device keeps starting. An identity from the hook was weighed, but udev's names need no new protocol.

**Left.** A VM that was made while an old node ran has no such key until a host of 0.6.0 has had it for a moment, and [has filled that in](../image-identity.md). A ZFS volume that is renamed to another's name passes for that. Only ZFS's own tools know more.
