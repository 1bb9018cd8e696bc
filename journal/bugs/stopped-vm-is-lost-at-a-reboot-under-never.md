# A stopped VM was lost at a reboot under the old format

The tester of upgrades, a model, found this. With `upgrade_ledger = "never"`, it stayed `lost` until it was recovered.

**Cause.** Its return is a restart, and every restart needed format 3.

**Fix.** Only the rule `restart` needs it now. A stopped VM's return writes what a recovery writes under either format. A controller of 0.4.0 boots nothing afresh
while room is kept for the guest. If it drops the list of hosts that were tried, the next try asks every host.

**Test.** `a_stopped_vm_returns_under_the_ledgers_old_format`.

**Cost.** None known. A host that a controller of 0.4.0 looks after still gets no VM back.
