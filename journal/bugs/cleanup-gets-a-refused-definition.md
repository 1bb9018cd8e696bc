# A cleanup got a definition that had been refused

**Found by** the tester of VMs, a model.

**How it showed.** A change that would remove a volume failed. After the VM was deleted, that volume stayed mapped.

**Cause.** The keeper remembered the last `prepare`.

**Fix.** During a change it owes the disks of both definitions. Afterwards it cleans up those that the VM does not have, prepares the VM
again, and owes just that.

**Test.** `the_last_cleanup_names_a_volume_whose_removal_was_refused`.

**Cost.** A change calls the hook more often. Not timed.
