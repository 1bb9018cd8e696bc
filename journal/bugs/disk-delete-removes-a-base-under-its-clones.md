# `disk delete` removed a base under its clones

**Found by** the tester of disks, a model.

**How it showed.** A deleted VM's disk had become a base. It was still an orphan, and `--orphaned` removed it.

**Cause.** A removal asked only who had the file as a disk.

**Fix.** The controller refuses while a clone on that host names the file, even a lost one. The host does the same for its own processes.

**Test.** `a_deleted_vms_disk_is_not_removed_while_it_is_a_base`.

**Later.** `disk list` still called the file orphaned. It now asks the same function, and says `in_use`, as `a_deleted_vms_disk_stays_while_it_is_a_lost_clones_base` checks.

**Cost.** Such a file cannot be deleted until its clones are, even lost ones.
