# A restart lifted a running VM's blackout limit

The tester of VMs, a model, found this. A pause of one second made the move skip its shutdown, and freeze the VM for 2 s.

**Cause.** Any hold excused the shutdown, and nothing checked later that the guest was still at rest.

**Fix.** A brief hold only puts the press off. The source aborts such a move if its guest is let run.

**Test.** `a_brief_pause_only_puts_a_moves_shutdown_off` and `a_move_that_restarts_its_guest_aborts_once_that_runs`.

**Cost.** A start or a resume uses up the drain's one restart.
