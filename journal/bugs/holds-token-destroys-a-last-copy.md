# A backup job's token destroyed a last copy

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** A job with a `holds` token pruned a guest's snapshots. One was the lost guest's only copy, and nothing had
said so.

**Cause.** A saved copy was listed and deleted like any snapshot.

**Fix.** It is marked `last_copy`. Deleting it, or a file whose header cannot be read, takes an administrator and is logged.
The mark follows the file's name, so it also works for a host of 0.3.0 behind a new controller.

**Test.** `recovery::last_copies::a_backup_job_can_tell_a_last_copy_and_cannot_delete_it`.

**Cost.** Each deletion reads the header first. The mark stays after the guest is deleted.
