# A download hung for ever on a dead machine

**Found** by the tester of backups, a model. `backup take` and `snapshot fetch` never ended after their controller lost
power.

**Cause.** A file's connection passed for idle, so it was not pinged.

**Fix.** A download fails after 30 s without a byte. The first attempt pinged its connection instead. The tester of that fix
showed that this broke off downloads at 256 kbit/s, where the answer waits behind the file.

**Test.** `a_download_fails_once_its_server_is_silent` in `testing/system/cluster/abandoned_clients.rs`.

**Cost.** A download fails if its server is silent for 30 s, even if that would have gone on.
