# A step of the clock failed a healthy patch

**Found by** the tester of the signed record, on 0.3.0.

**How it showed.** The clock went forward by two hours during a patch, and the controller restarted. The host failed at once, by
its timeout of an hour.

**Cause.** The wall clock measured the part of a patch that the controller had not seen. It also set the time that a repeated
`begin` gave the command.

**Fix.** A patch's time counts from when the controller learned of it, on the monotonic clock. A controller that learned late
answers a repeated `begin` only if it keeps that rollout's time, so that no command outlives its host's turn.

**Test.** `a_patch_that_a_controller_inherits_gets_its_time_whatever_the_wall_clock_says`.

**Cost.** If its runner is dead too, a host fails up to a whole timeout after the last restart of its controller or the ledger.
