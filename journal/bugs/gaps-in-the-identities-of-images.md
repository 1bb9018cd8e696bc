# Five gaps in the identities of images

**Found by** a tester, a model, that wrote none of [the design](../image-identity.md). It ran each case beside 0.5.1.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a lost ledger and a power cut, a VM of 0.5.1 restarted on a namesake of its image. | The host told the ledger of the identities once. | It keeps them in its notes, tells each ledger that audits it, and checks them before a launch. |
| Such a VM was shut down, and started on a namesake. | Its supervisor checks no image. | The daemon checks before it passes a start or a reboot on. |
| A snapshot from just after a start could not be restored once its read-only image had had a `chmod`. | It had no digest, only the file's time of change. | A snapshot waits for the digests before it takes its hold. After 20 s it is refused, and can be repeated. |
| After `chown -R` and a power cut, a VM stayed lost until its local disks were accepted. | The mark's time of change was part of the folder's identity. | See below. |
| A folder that took no mark left its images without an identity, in silence. | The error was dropped. | A new VM is refused, and told which file to make. For an existing one the host logs a warning. |

**Telling `chown` from `cp -a`.** The first guess was that some time changes with one and not the other. None does: `cp -a` keeps the birth and restores the time of modification.

| Option | |
| --- | --- |
| The birth of a symbolic link, which `cp -a` makes anew | `cp -L` writes through it, and not every file system has births. |
| **Blocks beyond the mark's end, which any rewrite frees** | Chosen. While it has them, its time of modification holds its earlier time of change. |

That costs 96 KiB a folder. On a file system that cannot allocate so, or a full one, a `chown` still counts as a copy.

**What failed.** The first version of the daemon's check learned the namesake's identity after a restart. Until an adopted process has answered, its shape is the one that it was launched with,
so the noted identities seemed to be of another edition. The host now asks the process first.

**Tests.** `a_ledger_that_has_lost_such_identities_gets_them_again`, `a_vm_made_without_identities_starts_on_no_namesake_even_after_its_daemons_restart`,
`a_snapshot_just_after_a_start_is_restored_although_its_images_mode_has_changed`, `a_local_folder_whose_owner_is_set_after_a_power_cut_boots`, and
`only_an_existing_vm_gets_an_image_whose_folder_takes_no_mark`.

**Left.** The daemon's check and a 0.5.1 supervisor's opening are two steps, which a hold can part. A dying host's last copy of a VM cannot wait for a digest. Block devices, etcd and KVM were not tried.
