# A stopped VM overran its blackout limit

The tester of VMs, a model, found this. No drain could move a large one with `compare_memory`.

**Cause.** Its final pause had the usual limit, though nothing ran.

**Fix.** It may last until the deadline.

**Test.** `a_stopped_vm_moves_whatever_the_blackout_limit`.

**Cost.** A start that comes in that pause waits for its end.
