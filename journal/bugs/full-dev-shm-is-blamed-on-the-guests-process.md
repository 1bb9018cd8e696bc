# A full /dev/shm was blamed on the guest's process

**Found by** a tester, a model.

**How it showed.** A drain of a host whose `/dev/shm` was full said that a sound guest's process did not answer.

**Cause.** That was the text for any move that did not settle.

**Fix.** The blocker names the host's `runtime_folder_failing`, if either host has that problem.

**Test.** `a_move_that_a_full_runtime_folder_holds_up_is_not_blamed_on_its_guest`.

**Cost.** None known. Only the blocker's text changes.
