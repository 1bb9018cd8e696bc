# A serial log was let onto a lost VM's disk

**Found by** the tester of disks, a model.

**How it showed.** Console text was appended to the image.

**Cause.** The ledger's claims left out logs.

**Fix.** They cover every file. See [the claims on files](../claims-on-files.md).

**Test.** `a_lost_vms_shared_files_go_to_no_other_vm_by_any_name_or_for_any_use`.

**Cost.** A VM is refused a log on a file that a lost VM claims.
