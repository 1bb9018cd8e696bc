# A dead VM's cleanup undid its successor's prepare

**Found by** the tester of fencing, a model.

**How it showed.** A VM's process died, and `host recover` booted it on the same host while `cleanup` still ran.

**Cause.** A boot afresh has a new id, and calls were ordered by id.

**Fix.** [That of a deleted VM](deleted-vms-cleanup-unmaps-its-successors-volume.md).

**Test.** `a_prepare_waits_for_another_vms_cleanup_of_the_same_volume`.

**Cost.** A `prepare` waits for such a cleanup. Not timed.
