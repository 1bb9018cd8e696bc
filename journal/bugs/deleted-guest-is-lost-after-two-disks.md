# A deleted guest was `lost` again after two disks were lost

**Found by** the simulator, before 0.3.0.

**How it showed.** The ledger came back with a disk from before a deletion, and the guest's host lost its disk or was retired. The guest was
listed as `lost`, and `host recover` would boot it afresh.

**Cause.** A living guest's deletion had two records, and only a lost guest's was part of the signed record.

**Fix.** The write that takes in a deletion adds an entry to the signed record, which is handed to its carriers before the deletion is
answered. It is no grave: it stops no process, speaks of no later recovery, and is trimmed by number alone, beyond 1,024 and 16 for each
host. So a busy small cluster cannot fill its hosts' notes.

A deletion that only its host knew of, and a disk that is older than all that hosts remember, have [their own entry](../deletion-horizon.md).

**Test.** `afresh::a_deletion_outlives_an_old_ledger_and_its_hosts_disk`, and the controller's `remembered`.

**Cost.** A deletion waits for one more round trip, or 0.2 s for a carrier that hangs. In a small cluster each host's notes hold about 1,100
more entries.
