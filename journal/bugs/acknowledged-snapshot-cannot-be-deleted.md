# A snapshot that had been acknowledged could not be deleted in an outage

**Found by** the tester of the fixes to the ledger and to nights, a model.

**How it showed.** The guest moved while its snapshot was written, and the request succeeded. With the guest's new host down, the deletion was refused.

**Cause.** The fix of [the snapshot that was taken again](unanswered-snapshot-is-taken-again.md) lists those whose guests have not heard. Here the controller had told the guest, and not the keeper.

**Fix.** The controller tells the keeper too, before it answers.

**Test.** `backup_faults::a_snapshot_whose_guest_left_meanwhile_can_be_deleted_while_that_is_out_of_reach`.

**Cost.** One more call when the guest has left. If that call is lost, the deletion waits for the guest, as before.
