# The identity of an image

A path names whatever lies there now. Each kind of image has something else that shows it to be the VM's own.

## Local disks

The question is whether the files have all of the VM's writes. A copy of a stopped VM's folder has, and must stay usable, so no fixed identity will do.
The note lists its files' identities only while the VM may run: each image's time of birth, and the time at which the folder's mark was [last written](bugs/gaps-in-the-identities-of-images.md). A copy has that list, and other files.

| Option | |
| --- | --- |
| More frequent [ticks](dating-local-disks.md) | Each is a write to the ledger, and a window stays. Their rules had caused about ten bugs. |
| An extended attribute | `cp -a` and `rsync -X` copy it, and not every file system has any. |
| The inode's number | It is used again at once, and some file systems change it at each mount. It counts only where there is no time of birth. |
| **Times that no program can set** | Chosen. |

Ticks stay for what keeps those times: a volume that is rolled back, and a copy of a stopped VM from before a later run.
The rules for names, and so their model, are unchanged. An identity only adds a refusal, which an acceptance ends.

## Writable shared images and block devices

The definition's `device_ids` has each one's identity, and `files/identity.rs` checks it whenever a process opens one. A move needs no such check: its source has that very file open.
An image's identity is its name and the random id in its folder's `.stillpoint-id`.

| Option | |
| --- | --- |
| The inode, or a time of birth | They change with `qemu-img convert`, and not every share gives each host the same. |
| An attribute on the image | NFSv3 keeps none. |
| A file beside the image that names its VM | Its absence would prove nothing, since a VM of an earlier release has none. |
| A new key in the definition | Release 0.5.1 refuses it, so most VMs could not move to such a host. It reads `device_ids`, and ignores an image's entry. |
| **A mark in the folder, kept in `device_ids`** | Chosen. |

A supervisor fills the key in at a create or a change. That is the VM's second edition. A running VM's definition cannot change, so for an older VM
the daemon reads the identities of the files that have its locks, notes them, and tells each ledger. That is no new edition: a saved copy keeps its own definition, and is judged by its images' editions.
The ledger files each VM under those identities, so a create finds the owner of an image under any path.

A copied folder has the same mark. Adding the mark's inode would show that, but would refuse every VM once its storage is moved to a new server. So a create takes a file of
another VM's identity only if that VM's own is still there, and hosts [still remember their mounts](missing-folders.md). That memory was meant to go. But it alone knows a copy under a mount point,
a read-only image's volume, and a volume within the local folder.

## Read-only images and bases

Each host may have its own copy, and an operator may replace one between two boots. So only saved or moving memory names them, by their content. See
[the bug](bugs/move-swaps-an-image-of-equal-size-and-time.md).
