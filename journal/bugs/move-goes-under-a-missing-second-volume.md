# A move went under a missing second volume

**Found by** the tester of the fixes of disks, a model.

**How it showed.** A volume within the local folder was not mounted. A move put a disk on its mount point, and a recovery booted an old image from
there.

**Cause.** The mark covers only the top of the folder.

**Fix.** The host remembers the mounts of local subfolders as it does those of shared ones, and checks them for moves too. A new folder beneath a
mount point that has gone is refused as well.

**Test.** `no_disk_boots_or_arrives_under_a_missing_volume_within_the_local_folder`, which needs root.

**Cost.** A destination checks mounts before it takes a move, and refuses one under a missing volume. Not timed.
