# A snapshot was restored onto a rewritten block device

**Found by** a tester, a model.

**How it showed.** A read-only volume got another edition, and a snapshot was restored on it. The guest read a mix of both.

**Cause.** A device has no time of its last write, and was known only by its name and size.

**Fix.** A VM that starts takes a digest of 4 MiB of each read-only device: both ends, where file systems and partition tables describe themselves, and 31 pieces between. Moves pass it on, and a restore compares it.
A digest of everything would make each restore read the whole volume, since no stamp could vouch for an earlier reading. So an edit that misses every piece is still not noticed.

**Test.** `a_snapshot_is_not_restored_onto_a_rewritten_device_even_after_a_move`.

**Cost.** 33 reads at each start and restore. Snapshots of 0.6.0 have no digest, and open as before.
