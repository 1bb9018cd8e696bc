# Two domains with one ISO could not both become local

**Found** by the tester of users' reports, a model. The second import was refused.

**Cause.** The ISO had become the first VM's own disk.

**Fix.** A CD that another VM has on that host is left out, and listed. Sharing it would need a field that older nodes
refuse.

**Test.** `a_local_cd_that_another_vm_has_is_left_out_and_listed` in `testing/system/cluster/vms/import.rs`.

**Cost.** The second VM has no such CD.
