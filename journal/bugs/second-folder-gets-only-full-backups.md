# A second folder got only full backups

**Found** by the tester of backups, a model. Hourly backups pushed out the bitmap of the daily ones.

**Cause.** The oldest of four bitmaps was dropped.

**Fix.** One that its own chain has passed goes first.

**Test.** `a_daily_chain_goes_on_beside_an_hourly_one` in `testing/system/cluster/vms/backup_limits.rs`.

**Cost.** None known. A disk still has at most four bitmaps.
