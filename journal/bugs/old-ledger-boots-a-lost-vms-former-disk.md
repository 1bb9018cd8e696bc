# An old ledger boots a lost VM's former disk

**Found by** the tester of features in combination, a model.

**How it showed.** A VM was given another disk and was then lost. The ledger went back to before the change, and `host recover` booted the
removed disk.

**Cause.** The version of a carried loss had no edition, so the old record passed for as good.

**Fix.** The version has it, and a ledger takes a later definition from any carried loss.

**Test.** `an_old_ledger_takes_a_lost_vms_later_definition_from_its_carriers`.

**Cost.** The stamp of a carried loss now includes the edition. No field is new.
