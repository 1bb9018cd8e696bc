# The format is raised while an old controller is down (open)

**Found by** the tester of upgrades, a model.

**How it showed.** A controller of 0.4.0 that was down before the first upgrade was shut out after 30 s.

**Cause.** Its peer of 0.4.0 had removed its record, so the ledger has no trace of it.

**Test.** `an_older_controller_that_went_down_before_the_first_upgrade_is_waited_for`, which is expected to fail.

**Weighed.** Hosts remember its address, but those of 0.4.0 cannot be asked for it. Never raising the format unasked would change what `auto` means.
Upgrading that controller mends it, and nothing is lost.
