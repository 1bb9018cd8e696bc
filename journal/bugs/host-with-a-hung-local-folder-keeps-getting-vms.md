# A host with a hung local folder kept getting VMs

**Found by** the tester of stress, a model.

**How it showed.** It showed no problem, and each create there failed after 30 s.

**Cause.** Its last free space stood while the measurement hung.

**Fix.** After 10 s of hanging or failing it has the problem `local_folder_failing`, and no room.

**Test.** `a_local_folder_that_hangs_is_a_problem_and_lists_await_it`.

**Cost.** A host takes no local disks while its folder has that problem.
