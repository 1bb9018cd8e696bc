# A destination's hung folder blocked a drain

**Found by** the tester of stress, a model.

**How it showed.** A drain chose a host whose local folder hung. The move aborted, but was not cleared up for two minutes, and the drain tried no other host.

**Cause.** The destination waited for its folder whatever became of the move, and answers no question about a guest for which it is making room.

**Fix.** That wait ends at the deadline, or when the move is called off. A step that has begun still runs to its end, and its files then decline the attempt.

**Test.** `a_move_to_a_folder_that_hangs_is_cancelled_and_leaves_the_vm_free_for_the_next`.

**Cost.** None known. A wait now ends sooner.
