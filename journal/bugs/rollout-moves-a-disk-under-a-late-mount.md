# A rollout moved a disk under a late mount

**Found by** the tester of patch nights, a model.

**How it showed.** A patched host took a VM's only disk onto its bare mount point, and the mount then hid it.

**Cause.** Any folder at that path passed for the local one.

**Fix.** A folder without its mark is a problem of the host, which then takes no guests. See [missing folders](../missing-folders.md).

**Test.** `a_bare_mount_point_takes_no_disk_until_an_operator_accepts_it`.

**Cost.** A replaced volume needs an operator's word.
