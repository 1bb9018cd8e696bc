# A rebalance never ended behind a stuck guest

The tester of these fixes, a model, found this. Other guests could go only into the room that it would have left.

**Cause.** The new list of what is given up waited for a reason for each helpful move, and those guests had none.

**Fix.** The list leaves them out, and never delays the end.

**Test.** `a_rebalance_ends_although_others_wait_for_a_stuck_guests_room`.

**Cost.** `given_up` does not name those guests.
