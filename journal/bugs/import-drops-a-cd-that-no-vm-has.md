# An import left out a CD that no VM had

**Found** by the tester of tools, a model. The ISO had been uploaded, or was a deleted VM's. The import listed it as another's, and made the VM without it.

**Cause.** It took each row of `disk list` for an owner, orphans too.

**Fix.** It passes over orphans, on which a VM may be created.

**Test.** `a_local_cd_that_another_vm_has_is_left_out_and_listed` in `testing/system/cluster/vms/import.rs`.

**Cost.** None known. No field or refusal is new.
