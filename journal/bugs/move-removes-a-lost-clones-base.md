# A move removed a lost clone's base

**Found by** the tester of leads and known bugs, a model.

**How it showed.** A lost VM's disk was taken as a base, and left the host when that VM was recovered and moved.

**Cause.** Nothing kept a clone off a lost VM's local disk.

**Fix.** The ledger keeps local bases and disks apart on each host. See [the claims on files](../claims-on-files.md).

**Test.** `a_lost_vms_local_base_becomes_no_disk_and_its_disk_no_base`.

**Cost.** A clone is refused a lost VM's local disk as its base.
