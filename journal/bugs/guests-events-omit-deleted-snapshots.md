# A guest's events left out its deleted snapshots

**Found by** the tester of clients, a model.

**How it showed.** `events --guest web` showed that a snapshot was taken, but not that it was deleted.

**Cause.** The event named no guest.

**Fix.** The host takes the guest from the file's header, and a controller from the snapshot's id.

**Test.** `a_snapshot_and_its_deletion_are_logged_for_its_guest_whichever_node_was_called`.

**Cost.** A host reads the snapshot's header for the event. Not timed.
