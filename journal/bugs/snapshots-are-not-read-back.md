# Snapshots were not read back

**Found by** the helper who listed the known bugs, a model, by reading 0.3.0.

**How it showed.** On a disk that stores a wrong bit, a snapshot was acknowledged, and failed only when it was needed.

**Cause.** Only last copies were verified.

**Fix.** A file is flushed, dropped from the page cache, read and compared with its digest before it gets its name. So no crash
leaves an unchecked one for a repeat to find. Also, a host that cannot read a file no longer answers its repeat with `not_here`.

**Tests.** `backup_faults::a_snapshot_that_the_disk_has_stored_wrongly_is_not_acknowledged`, and `a_host_denies_no_repeat_whose_file_it_cannot_read`.

**Cost.** A snapshot's call takes one more read of its file, which was not measured. The hold is no longer.
