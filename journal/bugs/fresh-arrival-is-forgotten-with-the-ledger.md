# A guest that died within a second of coming to its host was forgotten with the ledger

**Found by** the tester who checks the record of requests, a model.

**How it showed.** A host lost power just after a move or a create, and the ledger was lost before it was back. The guest was `not_found`, and the repeat of
its create made a second one.

**Cause.** A host noted its guests only at its heartbeats.

**Fix.** It notes one as soon as it is created, recovered or has arrived.

**Test.** `a_guest_that_dies_just_after_it_came_to_its_host_outlives_the_ledger` in the simulator.

**Cost.** Up to ten writes of the notes a second while guests arrive.

No answer waits for that write, since a move must not depend on a disk. [Other hosts carry the guest](../carried-guests.md) meanwhile.
