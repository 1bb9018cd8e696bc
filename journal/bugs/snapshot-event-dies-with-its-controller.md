# A snapshot's event died with its controller

**Found by** the tester who checked a record of requests, a model.

**How it showed.** A controller served a snapshot while it could not reach etcd, and was restarted. The log never had the event.

**Cause.** The event waited only in that controller's memory.

**Fix.** The controller tells the host who has called, and [the host reports it too](../hosts-report-their-acts.md).

**Test.** The audit's drill in which controllers die.
`a_snapshot_and_its_deletion_are_logged_for_its_guest_whichever_node_was_called` shows that a host keeps an event through an
outage.

**Cost.** The call to the host carries the caller, and the host keeps the event in its notes until a controller has it.
