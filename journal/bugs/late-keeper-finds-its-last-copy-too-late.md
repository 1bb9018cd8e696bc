# A keeper that returned late found its last copy refused

**Found by** the tester of this round's fixes, a model, on real processes.

**How it showed.** A source's daemon dies with its stopped copy. The guest runs at the destination, and dies in the switch-over of a later move. If the first daemon stayed down for longer than `keep_finished`, it saved its copy, but `guest recover` got `too_late`.

**Cause.** The later move's record proves that it left no copy. It was spared from trimming only once a saved copy was known. Without it, its source's mark makes the older copy look outdated.

**Fix.** The record is kept for as long as its guest is lost.

**Test.** `a_saved_copy_is_recovered_if_the_records_were_trimmed_before_its_host_returned`, which also checks that the record goes after the recovery.

**Cost.** One more record for each lost guest that died in a move, until it is recovered or deleted.
