# An upgraded, empty host took a disk under its mount

**Found by** the tester of the fixes of disks, a model.

**How it showed.** A host was drained under 0.5.0, upgraded, and later came up without its local volume. The bare mount point took a disk, and the
mark.

**Cause.** A folder was marked only once it had a note.

**Fix.** The folder `.notes` is enough, even if it is empty.

**Test.** `a_folder_that_an_earlier_release_has_emptied_is_remembered`.

**Left.** A daemon that has never seen the volume cannot miss it.

**Cost.** Such a host needs the file `.accept-HOST` if its volume was replaced on purpose.
