# A VM was slowed until its deadline for a move that distance ruled out

**Cause.** The round trip was compared with the blackout limit only once the VM was ready for its final pause. One that kept writing never was.

**Fix.** On a far path, that is checked from the third pass on.

**Test.** `a_paused_vm_moves_at_a_distance_that_rules_out_a_running_one` failed once in a full run, after 113 passes.
