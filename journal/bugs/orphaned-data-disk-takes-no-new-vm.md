# An orphaned data disk took no new VM

**Found by** the tester of disks, a model.

**How it showed.** Once the deleted VM's root disk had been removed, a create on its data disk was refused.

**Cause.** Only a whole set was inherited.

**Fix.** A deleted VM's note gives up single paths, and keeps the rest.

**Test.** `a_deleted_vm_gives_up_just_the_paths_that_a_new_vm_or_an_upload_takes`.

**Cost.** Such a create rewrites the deleted VM's note. It only removes a refusal.
