# A controller that started late restarted a VM again

This was a known issue of 0.5.0. A drain shut one VM down twice.

**Cause.** Controllers learn of a spent restart from its attempt, which was trimmed in time.

**Fix.** The ledger keeps that attempt while its drain runs.

**Test.** `the_ledger_keeps_a_failed_restart_for_as_long_as_its_drain_runs`.

**Cost.** One more record stays in the ledger for each such restart, until the drain ends.
