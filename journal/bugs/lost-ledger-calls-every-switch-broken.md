# A lost ledger called healthy switches broken

**Found by** the tester of records, a model.

**How it showed.** Each host that had yet to answer the new ledger showed `switch_broken`, which raises an alert.

**Cause.** The ledger's lack of the host's UUID was recorded as a trouble of its switch.

**Fix.** It is not recorded. A fence or a check of that host is still refused with this reason.

**Test.** `a_lost_ledger_calls_no_switch_broken`.

**Cost.** No alert comes for a switch that cannot be checked only for that reason.
