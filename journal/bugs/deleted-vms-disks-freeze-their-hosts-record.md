# Deleted VMs' disks froze their host's record

**Found by** the tester of stress, a model.

**How it showed.** With some thousands of orphans, no change of the host reached the ledger.

**Cause.** All copies are in one record, which may have 1 MiB.

**Fix.** A host takes no more local disks once their list has 384 KiB. One that already has over 768 KiB reports that much, and a problem.

**Test.** `a_host_with_more_copies_than_its_record_holds_says_so`.

**Cost.** A host with a list of that size refuses further local disks until orphans are deleted.
