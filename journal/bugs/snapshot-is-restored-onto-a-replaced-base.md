# A snapshot was restored onto a replaced base

**Found by** the tester of backups, a model.

**How it showed.** The guest's memory ran on over other content.

**Cause.** A snapshot named the editions of its top images alone.

**Fix.** It names those of the bases too. Snapshots of earlier releases lack them.

**Test.** `a_snapshot_is_restored_neither_onto_another_base_nor_onto_a_lost_vms_disk`. The tester's script expects exit code 3, and stops at the 2
that a replaced read-only disk also gives.

**Cost.** A snapshot's header is longer by those editions, and a restore is refused on a base that was replaced.
