# An old ledger disk listed a lost guest under its former host

**Found by** the tester of the latest fixes, a model.

**How it showed.** A guest moved, and its new host lost power. The ledger came back on a disk from before the move, and that host some seconds later.
`host recover` for it found no lost guest.

**Cause.** A host's report of a dead guest counted only where the ledger had no record of it.

**Fix.** It also moves a lost guest's record of an earlier generation, unless that has a saved copy or a recovery.

**Test.** `a_guest_that_an_old_ledger_calls_lost_is_listed_under_the_later_host_on_which_it_died`, in the controller.

**Cost.** None.
