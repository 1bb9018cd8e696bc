# A cleared move landed on a host that was being cut

**Found by** the tester of leads, a model, on 0.5.0.

**How it showed.** An empty host was fenced through a slow switch, in a move's long final pause. The move committed, and the guest was lost.

**Cause.** Only the clearance looked for a cut, and a cleared move needs no controller.

**Fix.** Once the cut is recorded, each move to the host is called off, and its source must answer before the switch is told. Only an operator's cut passes over a source that is silent too.

**Cost.** If both ends of a cleared move are silent, its destination is not cut unasked until the source is back or off.

**Test.** `a_cleared_move_does_not_land_on_a_host_that_is_being_cut`, in the simulator.
