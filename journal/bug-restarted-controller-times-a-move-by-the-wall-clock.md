# A migration's age followed a jump of the wall clock

**Found by.** The simulator, once its judge of deadlines was made stricter.

**How it showed.** After a controller restarted with its clock far ahead, `elapsed_s` was 1.1 billion.

**Cause.** A controller that inherits a migration has only the recorder's wall time to date it by.

**Fix.** None yet, and none was tried. The hosts keep the deadline on their own clocks, so only the figure is wrong.

**Test.** `a_moves_age_does_not_follow_a_wall_clock_that_jumps_while_its_controller_restarts` in the simulator is
expected to fail. Random seeds ignore an age that is longer than the whole run, if a controller's clock has jumped.
