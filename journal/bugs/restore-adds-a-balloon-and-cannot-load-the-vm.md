# A restore added a balloon, and could not load the VM

**Found by** the tester of upgrades, a model.

**How it showed.** The snapshot of a VM with an agent's port and no balloon did not restore.

**Cause.** A definition without a balloon lacks that key, and a create fills in a missing one.

**Fix.** Restores of snapshots and of backups leave it off.

**Test.** `the_snapshot_of_a_vm_without_a_balloon_is_restored_without_one`.

**Cost.** None known. No field or refusal is new.
