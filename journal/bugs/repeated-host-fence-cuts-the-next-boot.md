# A repeated `host fence` cut the next boot

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** The controller died during the cut. The host came back and got a guest, and the request's repeat cut it again.

**Cause.** The request was noted only with the "off" that confirmed it.

**Fix.** The request is [recorded and carried](../warrants.md) before it acts. Whoever finds the host off serves it.

**Test.** `a_repeated_cut_spares_the_next_boot_though_its_controller_died` and `a_repeat_finishes_a_cut_that_never_reached_the_switch`, in the simulator.

**Cost.** A fence by hand waits for another host's disk. An unfinished one gets `too_old` after an election, and needs a new id.
