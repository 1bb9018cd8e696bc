# A destination's dead disk froze the VM

**Found by** the tester of disks, a model.

**How it showed.** The destination's file system failed or hung after a quiet VM's disk was copied. The move committed, and the VM ran nowhere.

**Cause.** QEMU does not flush an image that it has not written since, so nothing touched that disk before ready. After go the host could neither rename the
file nor show that it had not, and so could not give the guest back.

**Fix.** The destination [tries its folder before ready](../ready-is-tried.md).

**Test.** `a_vm_stays_if_its_destinations_folder_hangs_once_the_disk_is_copied`, the one after it, and the fault table's `fill_folder`, `fail_folder` and `freeze_folder`.

**Still open.** A folder that fails in the round trip between the trial and the renaming stops the guest until it mends or its host is retired. A renaming that was issued may
still reach the disk, and that copy would then boot after a power cut although the source had gone on. `a_vm_stays_if_its_destinations_folder_fails_after_its_trial`
is expected to fail. A note in the data folder could disown such a copy if that is on another disk. That was not tried.

**Cost.** One flush of the destination's folder in each final pause of a VM with local disks. It counts towards the blackout.
