# A link gave away the disk of a VM whose host was off

**Found by** the tester of leads and known bugs, a model.

**How it showed.** A second VM wrote the image through a symbolic or hard link.

**Cause.** The ledger compares paths, and the locks had ended.

**Fix.** Before a create or change, the host compares the new files with those of each VM that may have no locks. See [the claims on
files](../claims-on-files.md).

**Test.** `a_lost_vms_shared_files_go_to_no_other_vm_by_any_name_or_for_any_use`.

**Cost.** While a VM is lost or a host is silent, a create or change makes that comparison, and waits if the lost VM's storage hangs. Not timed.
