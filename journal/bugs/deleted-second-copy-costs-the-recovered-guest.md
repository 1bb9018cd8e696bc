# Deleting a stale second copy later cost the recovered guest

**Found by** the tester of recoveries, a model.

**How it showed.** A retired host still ran a guest that had been recovered, and that copy was deleted there, as the manual says. Later the
real guest's saved copy was called outdated. Once it had moved to that host, its deletion ended nothing, and its loss was taken for a
deletion.

**Cause.** A host noted a deletion by the guest's id alone.

**Fix.** It notes the generation too, and the deletion speaks of no later recovery. The host drops the note when a controller has the guest
in a later one, or that guest arrives. A note of 0.3.0 is dropped once the guest's own host has contradicted it.

The first attempt left the id among those that a controller hides from its lists, so the lost guest was not listed. The tester's script showed that.

**Test.** `a_deletion_says_nothing_of_the_guest_once_it_has_been_recovered` in the host, and
`the_deletion_of_a_copy_from_before_a_recovery_does_not_end_the_guest` in the controller. The simulator's
`a_host_says_of_which_recovery_its_deleted_copy_was_and_forgets_one_that_is_superseded` checks the calls between them.

**Cost.** None.
