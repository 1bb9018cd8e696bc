# `--grow-disk` succeeded and grew nothing

**Found by** the tester of disks, a model.

**How it showed.** A disk was grown, put back from an earlier copy, and grown to the same size again. It kept the smaller size.

**Cause.** Sizes were compared with the definition, and not with the image.

**Fix.** A change with `grow` in its `disk_edits` goes to the host even if the definition stays the same. The host grows each writable
image that is smaller than its size.

**Test.** `a_disk_that_was_put_back_from_a_smaller_copy_grows_again`.

**Cost.** Such a change always makes a call to the host. It needs `disk_edits`, which 0.5.0 does not know.
