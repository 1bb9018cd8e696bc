# An old copy of a shared volume booted at the same mount point

**Found by** a tester, a model.

**How it showed.** A host rebooted with an older copy of the volume in place. A VM with `restart: on-failure` booted from it, with 14 of the 69 writes that it had flushed.

**Cause.** A copy has the folder's mark, and the host remembered only the mount point's path.

**Fix.** A shared folder has [an origin and an age](../dating-shared-folders.md), which a host checks before any VM boots from it.

**Tests.** `a_copy_of_a_shared_folder_boots_on_no_host_until_it_is_accepted`, `a_stopped_vm_starts_on_a_copy_of_its_shared_folder_only_once_that_is_accepted` and `a_shared_volume_that_is_rolled_back_to_before_a_vms_start_does_not_boot`.

**Cost.** A host syncs a small file in each shared folder, and its notes, every 30 s and at a start. Images that move to new storage need `.accept-HOST`.
