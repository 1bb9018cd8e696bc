# One tenant's starts dropped others' events

**Found by** a tester, which is a model.

**How it showed.** A tenant kept 200 starts of its own guest under way. 14 of an operator's 20 commands to a neighbour never reached the log, whose gaps blamed the controllers.

**Cause.** A host keeps 1,024 events for the log, and dropped whichever came next.

**Fix.** The guest that has the most waiting loses its latest, and the gap says what happened. Refusing the tenant was weighed, but power commands must work through an outage of the ledger.

**Test.** `one_guests_starts_push_no_other_guests_out_of_the_log`.

**Cost.** The flooding guest's own events still end in a gap.
