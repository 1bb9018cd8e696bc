# `--afresh` gave up a saved copy on an excused host

**Found by** the tester of the operator's tools, a model, on 0.3.0.

**How it showed.** While the keeper rebooted, `--afresh --excuse KEEPER` booted an empty guest and deleted the lost one,
which `guest show` had just called saved.

**Cause.** Only the hosts' answers were asked for a saved copy, and never the ledger.

**Fix.** The call is refused with `already_exists` if the ledger knows of a copy on a host that did not answer. Retiring that
host gives the copy up.

**Test.** `recovery::last_copies::excusing_its_keeper_does_not_give_up_a_saved_copy`.
