# An empty folder proves nothing

A volume that is mounted late reads as empty, or shows older files. Each kind of folder now has to show that it is the same as before.

| Folder | Known by | Remembered in | If it is another | The operator's word |
| --- | --- | --- | --- | --- |
| Local | `.mark`, from its first disk on | The host's notes | The host has a problem, and reports it as unread | `.accept-HOST` in it |
| Shared, or within the local one | The mount point that holds it | The host's notes, once an image there has had its VM's lock | No VM starts from it | `.accept-HOST` in it |
| Data | Its mark in the host's facts | The record of each guest that is saved there | The copy stays listed, and blocks other starts | Deleting the snapshot |

The ledger also expects a lost VM's local disks on its host until they show elsewhere. That holds for hosts of earlier releases, and for one that has lost
its notes. One function finds such obstacles for the verdict, for each answer that repeats it, and for the decision to judge a safe host again.

The local folder is marked at its first use, since a new host may start before its volume is set up. A shared folder gets no file, since it may be read-only.
Its inode was weighed, but that changes whenever an operator makes a VM's folder anew, and other hosts would then refuse its restarts.

The rules of local disks still allow the removal of a note without files. The daemon only puts that step off until it knows that the files are unwanted,
which is one of the schedules that the model covers. The simulator's folders now read empty after one power cut in ten.

A host that has never had a VM from a volume knows that its mount is missing only by an [image's identity](image-identity.md).
