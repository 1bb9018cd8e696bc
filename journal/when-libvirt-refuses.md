# When libvirt's QEMU refuses to go on

An export's QEMU had loaded the guest, and refused every `cont`. The rules said "resume it" for ever, since a kill could hit it just as a user's `virsh resume` succeeded.
The guest stood still under neither owner. The model had no QEMU that refuses, so it saw nothing.

| Way | Result |
| --- | --- |
| Only foresee each cause | It cures the odd-sized disk, but no lock that is taken a moment later. Kept as a first line. |
| Kill it after a deadline | The model ends the last whole copy: the refusal ends, a user resumes it, and the kill lands. Planted as `kills-on-a-refusal`. |
| Leave it to libvirt, paused | Safe, but a VM that ran well now stands. Used only if the daemon has lost its watch, and so cannot prove that it never ran. |
| **Freeze, confirm, kill** | Chosen. These are the import's steps, so only the rules are new. The guest stands for the 3 s of refusals, and then runs on our copy. |

The model now has images that can be refused and freed at any time, and counts a paused domain without its locks as unhealed. It has 126,756 states with three faults and three commands, against 66,970.

An undone import has no way back but theirs. After 3 s of refusals it ends our copy, which may hold the lock, and asks for 3 s more. Then it lifts the bar, and reports the refusal.

## What still has no deadline

Only libvirt has its QEMU's monitor. While libvirtd is down, nobody can resume a domain that the stream has stopped, or learn whether it has run. The daemon logs the cause and waits, and after 10 s its host has the problem `libvirt_stuck`.
A timer in the supervisor would not help for the same reason.

A `virsh suspend` of a domain that the stream has stopped succeeds, and leaves no event and no other reason. So our resume still undoes it.
