# A restart forgot a revocation that the disk had yet to take

**Found by** the design reviewer.

**How it showed.** A host with a slow disk refused a revoked token. Restarted without a controller, it took the token again.

**Cause.** The new daemon preferred the disk's notes to the newer ones in memory, unless the disk had failed. Memory could also
lag by a second.

**Fix.** Memory is written before the disk, so its notes always win, also over a damaged file. The exception is a file
that 0.2 wrote, which keeps nothing in memory. The revocations of both are united, and a revocation reaches memory before the host
answers for it.

**Test.** `a_restart_forgets_no_revocation_that_a_slow_disk_has_yet_to_take`.

**Cost.** One more write to `/dev/shm` for each revocation.
