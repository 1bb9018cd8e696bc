# The move of a hung QEMU lasted its deadline

**Found by** the tester who checks the record of requests, a model.

**How it showed.** A VM's QEMU hung. Each of its moves lasted the whole deadline, so a drain named no blocker for over 3 minutes.

**Cause.** Nothing but the deadline ended a stream that did not come.

**Fix.** The supervisor gives the stream up once a running guest's QEMU has neither answered nor written for 5 s, with nothing holding it
up. A silent monitor alone would not do, since a slow link causes that.

**Test.** `the_move_of_a_vm_whose_qemu_hangs_ends_early`.

**Cost.** A QEMU that gets no CPU at all for 5 s, or whose storage blocks it so long, has its move aborted too.
