# A restart booted the file under a late mount

**Found by** the tester of crossed features, a model.

**How it showed.** A host came up before its shared storage, and booted an old image from the mount point.

**Cause.** Only a move checked that a shared file was the VM's.

**Fix.** A host remembers each folder's mount point, and refuses the start, which then goes to another host. See [missing
folders](../missing-folders.md).

**Test.** `a_vm_does_not_boot_the_namesake_of_its_disk_on_another_volume`. Without the fix it fails earlier, as it waits for the host's note.

**Later.** A host that had never had a VM from the volume had nothing to compare with. A writable image now has an [identity](../image-identity.md), as
`no_namesake_boots_on_a_host_that_has_never_used_the_vms_volume` checks, which was an expected failure. It costs a small file in each folder.

**Left.** Such a host still takes a namesake that was copied with its folder's mark, or that of a read-only image or a base.

**Cost.** The host's notes have a new field, `mount_points`. A mount that is changed on purpose needs the file `.accept-HOST`.
