# A failed create unlisted orphaned disks

**Found by** the tester of disks, a model.

**How it showed.** The files stayed, and `disk list` was empty.

**Cause.** The old note was removed before the start.

**Fix.** It is put back if the start fails.

**Test.** `a_deleted_vm_gives_up_just_the_paths_that_a_new_vm_or_an_upload_takes`.

**Cost.** A failed create writes that note once more.
