# A download hung for ever on a dead machine

**Found** by the tester of backups, a model. `backup take` and `snapshot fetch` never ended after their controller lost
power.

**Cause.** A file's connection passed for idle, so it was not pinged.

**Fix.** It is always pinged, and a download also fails after ten minutes without a byte.

**Test.** `a_download_fails_once_its_server_is_silent` in `testing/system/cluster/abandoned_clients.rs`. No test waits the
ten minutes.
