# No VM could leave a full local folder

**Found by** the tester of disks, a model.

**How it showed.** A thin disk filled its host's folder. Each move from there copied its disk and then aborted, so nothing could make room.

**Cause.** A source replaces its note before it asks for clearance, and that took a new file.

**Fix.** The folder keeps a file `.spare`. A note that finds no room is written over that, and the two exchange their names. The old note is the next spare.
Removing a spare to make room would not do, since a guest could take the room first.

**Test.** `vms_leave_a_folder_that_is_full`.

**Limits.** It needs a file system that overwrites in place and can exchange names, as ext4 and XFS do. A folder that is already full when this release first sees it has no spare.
A folder that has become read-only lets no VM go, since the disk that stayed there would boot.

**Cost.** One more small file in each local folder.
