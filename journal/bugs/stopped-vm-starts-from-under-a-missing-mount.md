# A stopped VM started from under a missing mount

**Found by** the tester of the fixes for disks, a model.

**How it showed.** A stopped VM's volume was unmounted lazily, and `guest start` booted an older image under the mount point. The VM's mark
on that image then made its host take the wrong volume for the right one.

**Cause.** Only a launch compared mounts. A stopped VM opens its files again within its old process.

**Fix.** The supervisor remembers each image's mount point. If that volume has gone, it neither opens nor marks what lies under it, be it
for a start, a change or a move.

**Test.** `a_stopped_vm_opens_no_image_under_a_volume_that_has_gone`.

**Left.** A supervisor of 0.5.0 does not check, until its VM has moved.

**Cost.** Such a VM does not start, change or move until the volume is back, or it is deleted and made again.
