# Four gaps in the identities of images (open)

**Found by** a tester, a model, that wrote none of [the design](../image-identity.md). It ran each case beside 0.5.1. The causes are from reading, and no test marks them yet.

| Steps | What happens | Cause | Likely cure |
| --- | --- | --- | --- |
| Upgrade beside a running VM of 0.5.1, wipe the ledger, and wait 65 s. Put a namesake in place of the image's folder, and cut the power. | The VM restarts on the other image. With its ledger it stays lost. | `follow_image_folders` tells the ledger of the identities once, and remembers that. | Tell a new incarnation of the ledger again. |
| Upgrade, shut such a VM down, swap the folder, and start it. | It boots the other image. After one move it is refused. | Its supervisor is of 0.5.1, and checks nothing. | The daemon checks before it passes a start on. |
| Snapshot a VM before its read-only image of 20 GiB has been hashed, and `chmod` the image. | The restore is refused for good. 0.5.1 restored it. | The snapshot has no digest, only a stamp with the file's time of change. | A snapshot waits for the digest, outside its pause. |
| `chown -R` a local folder in the seconds before a power cut, or before the daemon returns. | The VM stays lost until its disks are accepted. 0.5.1 restarted it. | The mark's time of change is part of the folder's identity. | Use a time that `cp` changes and `chown` does not. |

A fifth is mended: the refusal of an image under another name did not say how to accept it.

**What held.** Moves, changes, starts, restarts and old snapshots in a mixed and an upgraded cluster; 25 kills and power cuts, most in moves, with no write lost; `qemu-img convert` in place; and five rollouts.
Block devices, etcd and KVM were not tried. A folder that takes no mark leaves its images without an identity, and says nothing.
