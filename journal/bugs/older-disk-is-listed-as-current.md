# An older local disk was listed as current

**Found by** a model, before release 0.5.0, which lists it as a known issue.

**How it showed.** After a lost ledger, `disk list` called a copy `current` although an operator had accepted another.

**Cause.** The list compared a copy only with those on the hosts where the ledger had last seen its VM.

**Fix.** It compares the copy's line with every host's, and says `in_doubt` while a host is awaited.

**Test.** `a_copy_that_was_given_up_is_not_current_for_a_ledger_that_has_forgotten_that`.

**Cost.** A copy reads `in_doubt` while any host is awaited.
