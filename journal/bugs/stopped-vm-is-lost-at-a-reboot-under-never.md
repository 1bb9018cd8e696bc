# A stopped VM is lost at a reboot under the old format

The tester of upgrades, a model, found this. With `upgrade_ledger = "never"`, it stays `lost` until it is recovered.

**Cause.** Its return is a restart, whose records a controller of 0.4.0 would drop.

**Open.** No fix was tried.

**Test.** `a_stopped_vm_returns_under_the_ledgers_old_format` is expected to fail.
