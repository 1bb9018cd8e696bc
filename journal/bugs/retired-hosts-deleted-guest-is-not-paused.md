# A retired host's deleted guest ran on

**Found by** the tester of membership and trust, a model.

**How it showed.** A retired host was heard again after the ledger was lost, or had dropped the deleted guest's record. Its copy of
that guest was not paused.

**Cause.** The controller looked only at the guest's record, and not at its grave, which outlives that.

**Fix.** A grave counts as a deletion.

**Test.** `a_retired_machine_stops_a_guest_of_which_the_ledger_has_only_the_grave`.

**Cost.** None.
