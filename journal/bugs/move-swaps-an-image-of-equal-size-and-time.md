# A move swapped a read-only image of equal size and time

**Found by** the tester of disks, a model.

**How it showed.** A running guest read the new build of its image after a move.

**Cause.** An edition is a size and a time.

**Fix.** If the path leads to another file than the supervisor has open, the source's daemon compares their content. Editions are unchanged, since
other releases and old snapshots compare them as text.

**Tried.** Refusing every other file. That also refused a true copy, as `a_dry_run_names_each_vm_whose_files_would_be_refused` showed.

**Cost.** Such a move reads both files. A dry run does not, and so misses this refusal.

**Test.** `a_move_gives_a_vm_no_other_read_only_image_of_equal_size_and_time`.

**Later.** A restore, and a destination with a copy of its own, still went by size and time, and the source skips its check if that storage hangs for a second.
An edition now also has the file's stamp, which is its inode and time of change, and its BLAKE3 digest. Whoever finds another stamp compares the digests.
A supervisor reads each read-only image in the background from its start, so no blackout waits for that, and a host with a local folder reads each only once.
Until that is done, only the very same file passes. `a_restore_takes_no_other_read_only_image_of_equal_size_and_time` was an expected failure.

**Left.** Memory that 0.5.1 saved or sends has neither, and its hosts compare neither. The source's check stays for those.
