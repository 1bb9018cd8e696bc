# A lost VM's initrd was given away as a disk

**Found by** the tester of leads and known bugs, a model.

**How it showed.** Another VM was created with it as a disk to write.

**Cause.** The ledger's claims left out boot files.

**Fix.** They cover every file. See [the claims on files](../claims-on-files.md).

**Test.** `a_lost_vms_shared_files_go_to_no_other_vm_by_any_name_or_for_any_use`.

**Cost.** A lost VM's boot files cannot be written by another VM until it is deleted.
