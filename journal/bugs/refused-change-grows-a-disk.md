# A refused change grew a disk

**Found by** a tester, a model.

**How it showed.** One `guest set` grew two disks, and the storage refused the second. The first stayed larger than its definition said.

**Cause.** They were resized in turn, and nothing was undone.

**Fix.** Those that have grown are cut back. No guest has run meanwhile.

**Test.** `a_change_that_cannot_grow_every_disk_grows_none`. The fix costs nothing.
