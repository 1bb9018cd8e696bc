# A restart booted the file under a late mount

**Found by** the tester of crossed features, a model.

**How it showed.** A host came up before its shared storage, and booted an old image from the mount point.

**Cause.** Only a move checked that a shared file was the VM's.

**Fix.** A host remembers each folder's mount point, and refuses the start, which then goes to another host. See [missing
folders](../missing-folders.md).

**Test.** `a_vm_does_not_boot_the_namesake_of_its_disk_on_another_volume`. Without the fix it fails earlier, as it waits for the host's note.

**Left.** A host that has never had a VM from the volume has nothing to compare with, and `nor_on_a_host_that_has_never_used_its_volume` is expected to fail. Another host's mount points
prove nothing, since the server of a share has it under none. A mark on the image would, but NFSv3 keeps no attributes, and an operator's copy lacks them. Neither was built.

**Cost.** The host's notes have a new field, `mount_points`. A mount that is changed on purpose needs the file `.accept-HOST`.
