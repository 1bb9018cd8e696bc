# A snapshot that was answered `unreachable` and deleted was taken again

**Found by** the helper who listed the known bugs, a model, by reading the code.

**How it showed.** The guest moved while its snapshot was written, and could not be told of it. The file was deleted, and the repeat took
another.

**Cause.** Only the file showed that the request had been served.

**Fix.** A deletion closes the request first. The host keeps a list, in memory that outlives its daemon, of the snapshots whose guests have
not heard. It refuses to delete those until the guest has, or is lost or deleted. For any other it tries for 0.3 s, since a reboot or 0.3.0
leaves no list.

**Weighed.** Waiting for the guest before every deletion would keep backups from cleaning up in an outage.

**Test.** `backup_faults::a_snapshot_that_was_answered_unreachable_and_deleted_is_not_taken_again`.

**Cost.** A deletion takes up to 0.3 s longer if the guest cannot be reached.
