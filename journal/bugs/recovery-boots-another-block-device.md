# Open: a recovery boots from whatever block device has the path

**Cause.** A move compares a device's identity with its source's. A lost VM has no source, and nothing has stored that identity.
A path in `/dev/disk/by-id` names its storage, so the risk lies in names such as `/dev/vg0/db` and `/dev/sdb`.

**Fix.** None was built.

| Weighed | |
| --- | --- |
| Refuse a device that has no identity | It ends the recovery of VMs on ZFS volumes or DRBD, and misses two volume groups of one name. |
| Each host remembers its devices | It misses a recovery on another host, which is the likely case. |
| The definition keeps the identity | This would do. A hook may map the device only at the launch, so the supervisor must add it as a new edition, once no node is too old for the key. |

**Test.** `a_lost_vm_boots_only_from_its_own_block_device`, which is expected to fail.
