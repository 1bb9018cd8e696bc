# A lost clone's base went to another VM

**Found by** the tester of disks, a model.

**How it showed.** After a power cut, a new VM wrote a local base, and the recovered clone read other data.

**Cause.** Only locks guarded a local base.

**Fix.** The ledger keeps local bases and disks apart on each host. See [the claims on files](../claims-on-files.md).

**Test.** `a_lost_vms_local_base_becomes_no_disk_and_its_disk_no_base`.

**Cost.** A create or change is refused such a file until the lost VM is deleted.
