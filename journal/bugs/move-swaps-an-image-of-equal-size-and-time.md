# A move swapped a read-only image of equal size and time

**Found by** the tester of disks, a model.

**How it showed.** A running guest read the new build of its image after a move.

**Cause.** An edition is a size and a time.

**Fix.** If the path leads to another file than the supervisor has open, the source's daemon compares their content. Editions are unchanged, since
other releases and old snapshots compare them as text.

**Tried.** Refusing every other file. That also refused a true copy, as `a_dry_run_names_each_vm_whose_files_would_be_refused` showed.

**Cost.** Such a move reads both files. A dry run does not, and so misses this refusal.

**Test.** `a_move_gives_a_vm_no_other_read_only_image_of_equal_size_and_time`.

**Left.** A restore, and a destination with a copy of its own, still go by size and time, as the expected failure `a_restore_takes_no_other_read_only_image_of_equal_size_and_time` shows.
The source skips the check if that storage hangs for a
second, or if it may not read the supervisor's descriptors.
