# A create under a used id succeeded with another definition

**Found by** the tester of tools, a model. A VM was made under 0.5.0, or before a lost ledger, and then changed. A create under its request id with another size and disk printed "created".

**Cause.** [A record without the hash of its first definition](repeated-create-is-invalid-once-its-vm-was-changed.md) matched every definition.

**Fix.** Such a create succeeds only if it describes the VM as it is now. Otherwise nobody can tell a repeat from another request, so it gets `too_old`.

**Test.** `a_create_and_a_change_of_disks_can_be_repeated_after_that_change` in `testing/system/cluster/vms/changes.rs`.

**Cost.** A true repeat gets `too_old` then, too. The test was seen to fail first.
