# A deleted guest is `lost` again after two disks are lost (open)

**Found by** the simulator, before 0.3.0.

**How it shows.** The ledger comes back with a disk from before a deletion, or never had it, and the guest's host loses its disk or
is retired. The guest is listed as `lost`, and `host recover` would boot it afresh.

**Cause.** A living guest's deletion has two records, and only a lost guest's is part of the signed record.

**Not built.** A grave for each deletion would give it six more. But graves are kept for 12 hours whatever their number, in notes that
hosts rewrite whole, so a busy fleet needs a smaller form first. Deletions would also fail while the ledger is away.

**Test.** `afresh::a_deletion_outlives_an_old_ledger_and_its_hosts_disk`, which is expected to fail.
