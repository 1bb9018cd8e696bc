# A late repeat undid a change of rules or settings

**Found by** the helper who listed the known bugs, a model, by reading the code.

**How it showed.** After eight later changes of a guest's rules, a host's settings or a rack's uplink, a repeat acted again.

**Cause.** A record lists only its last eight requests. So do a host's retirements and excuses.

**Fix.** A request that leaves the list gets a receipt, which is kept for `keep_finished` as an uncordon's is. A lost ledger knows only the
last eight.

**Test.** `a_change_of_rules_or_settings_is_recognised_after_many_others_and_a_restart`.

**Cost.** One more key for each change after a record's eighth. At 250,000 receipts such changes are refused as `overloaded`.
