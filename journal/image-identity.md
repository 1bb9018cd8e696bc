# The identity of an image

A path names whatever lies there now. Each kind of image has something else that shows it to be the VM's own.

## Local disks

The question is whether the files have all of the VM's writes. A copy of a stopped VM's folder has, and must stay usable, so no fixed identity will do.
The note lists its files' identities only while the VM may run: each image's time of birth, and the time at which the folder's mark last changed. A copy has that list, and other files.

| Option | |
| --- | --- |
| More frequent [ticks](dating-local-disks.md) | Each is a write to the ledger, and a window stays. Their rules had caused about ten bugs. |
| An extended attribute | `cp -a` and `rsync -X` copy it, and not every file system has any. |
| The inode's number | It is used again at once, and some file systems change it at each mount. It counts only where there is no time of birth. |
| **Times that no program can set** | Chosen. |

Ticks stay for what keeps those times: a volume that is rolled back, and a copy of a stopped VM from before a later run.
The rules for names, and so their model, are unchanged. An identity only adds a refusal, which an acceptance ends.
