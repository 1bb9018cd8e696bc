# A VM claims its files until it is deleted

Locks cover every file, but end with their process. So the ledger indexes all of `Vm::files()`: shared paths for the fleet, and local ones for the hosts
that the VM is on, is moving to, or was lost on. Creates, changes, restores, moves and removals ask that index. Readers may share a file, and so may serial logs.

| Question | Who answers |
| --- | --- |
| Does another VM name this path? | The index. |
| Does another name this file by a different path? | Its locks. For VMs that are lost or on a silent host, the chosen host compares inodes. |
| Is this still the file that the VM has open? | The source's daemon, before it asks for clearance. That also covers supervisors of earlier releases. |
| Did this create make this file? | The nanoseconds of its time, which come from the guest's id. |

Storing inodes in the ledger was weighed. They would be missing for existing VMs, and wrong after `qemu-img convert`. Comparing at the create needs no
record, and no call at all while no VM is lost and no host is silent.

**Limits.** A link gets round the claim in the few seconds before a dead host counts as silent, on a host of an earlier release, and for storage that
only a hook maps. A volume that is renamed is a new one. A create waits while a lost VM's storage hangs on the chosen host.
