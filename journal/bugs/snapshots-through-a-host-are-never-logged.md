# Snapshots through a host were never logged

**Found by** the tester of clients, a model.

**How it showed.** A job that called the guest's host took and deleted snapshots, and began backups, with no event and no gap.

**Cause.** Only the controllers' handlers logged these.

**Fix.** [The host reports what it has done](../hosts-report-their-acts.md).

**Test.** `a_snapshot_and_its_deletion_are_logged_for_its_guest_whichever_node_was_called`, and the audit's drill in which
controllers die.

**Cost.** A host's notes have a new field, `unlogged_events`, and each such act makes a report to a controller. Not timed.
