# A deleted guest on a retired host went unreported once its record was gone

**Found by** the tester of moves and recoveries, a model.

**How it showed.** A retired host returned with a guest that had been deleted as lost, after 12 hours or a lost ledger. The process was paused,
but no problem named it, and `guest delete ID` said `not_found`.

**Cause.** The second copy is noted in the guest's record, and only the grave was left.

**Fix.** The record is made again from the grave, as for a host that is not retired. That alone named the copy, but the tester's script
showed that a lost ledger had no address at which to end it. So the note has the address too.

**Test.** `strays::a_deleted_guest_that_a_retired_host_still_runs_is_named_after_a_lost_ledger`.

**Cost.** None.
