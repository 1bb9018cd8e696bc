# A job succeeds although its guest lost its memory under the hold

**Found by** the tester of earlier leads, a model.

**How it showed.** `guest pause -- COMMAND` exited with 0, and two checksums under its hold differed.

**Cause.** An inherited hold looked like one that had lasted.

**Fix.** It is marked as broken. Its owner's resume ends it and gets `hold_lapsed`, which clients of every release already treat as a
failure. A new key in a success would have left those clients deceived. An administrator who ends another's hold gets a success.

**Test.** `the_holder_learns_that_the_guest_has_died_under_its_hold_which_ends_all_the_same`.

**Cost.** A hold has a new field, `is_broken`. Such a job fails, even if it did not mind the restart.
