# Ready means that the start has been tried

After go, only the destination can give the guest back. With local disks it must then rename them, and it may renounce only once its
folder shows that they would not boot. So a folder that fails after ready stops the guest, and ready used to prove only the copy.

The destination now tries its folder first: it changes each disk's folder, syncs that, and reads the names. The trial runs beside the check
of the copy, and has failed after 2 s. Begun with the final pause it would be better hidden, but that pause may be lifted, and a fault in it was missed.

| Choice | Why |
| --- | --- |
| The trial changes the folder's time, and writes no file. | That is a change in the same journal as a renaming. It needs no room, and leaves nothing behind. A sync alone may not reach a disk that hangs. |
| It is no step of the disks' rules. | A step that fails makes the folder unknown, which is what bars renouncing. The trial changes no name, so what the host knew stays true. The rules and their model are as they were. |
| A failed trial gives the copy up, and does not end it. | It is whole, and the last if the source dies sealed. |
| No renaming before ready. | The source may resume unasked, and the stale disk would boot later. |

A renaming that is refused because the name exists has certainly changed nothing. The host keeps what it knew then too, and renounces.

**Cost.** One flush of the destination's folder in each final pause of a VM with local disks.

**What stays.** [A folder that fails between the trial and the start](bugs/destinations-dead-disk-freezes-the-vm.md).

The tester of this change found its price. With 350 ms for each sync, a VM with a limit of 300 ms is stopped for that long at each try,
and never moves. Release 0.5.0 moved it, and overran the limit. The renaming needs a sync in the blackout in any case, so no order of steps keeps that limit.
The abort's reason names the folder.
