# A guest that had just moved was moved against its rules

**Found by** the tester of histories, on 0.3.0.

**How it showed.** In a fleet of 12, the ledger was lost right after a move, with the rules' other carriers down. The guest was
then moved to a host that its `requires` ruled out.

**Cause.** Six hosts carry a guest's rules, and its own host. A destination got them only with its next heartbeat.

**Fix.** The controller has the destination store the rules while it prepares, and tells the source to send only after both. A
change during the move is offered to the destination too. The call is one that 0.3.0's hosts know.

**Test.** `a_guest_arrives_with_its_rules_and_with_a_change_that_was_made_on_its_way`, on real processes.

**Cost.** One more call and one disk sync at the destination for a guest with rules, beside the preparation and outside the
blackout. A move fails if the destination cannot store them.
