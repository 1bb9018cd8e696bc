# A deleted snapshot's repeat took another

**Found by** the tester who reviewed the code, a model, on 0.3.0.

**How it showed.** A guest moved while its snapshot was flushed. The snapshot was acknowledged and deleted, and its repeat
stopped the guest for a second one.

**Cause.** The guest was to be told that the request had been answered. When that failed, both the host and the controller
answered all the same.

**Fix.** A host whose guest has left sends that word through a controller, as it does a withdrawal. Until the guest has it,
or is gone, the answer is `unreachable`.

**Test.** `backup_faults::a_deleted_snapshot_is_not_taken_again_though_its_guest_left_before_it_was_written`.

**Cost.** After the guest has moved, its old host answers a repeat only with the help of a controller of this release.
