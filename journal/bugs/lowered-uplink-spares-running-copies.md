# A lowered uplink spared the copies that were under way

**Found by** the tester of patch nights, a model.

**How it showed.** After `rack set --uplink`, a copy that had begun kept its old rate. Later copies kept the new one.

**Cause.** A path's rate reached the source once, in the attempt's plan. Hosts know nothing of racks.

**Fix.** The controller that takes the change calls `slow_down` on the source of each copy that crosses the uplink, until
that answers or the copy ends. The source lowers the copy's rate, and gives it a pacer if it had none.

**Test.** `a_lowered_uplink_slows_a_copy_that_is_under_way` in the simulator.

**Cost.** One new call, which a source of 0.3.0 refuses. `rack set` waits up to 1 s for the sources. A slowed copy keeps its
deadline, and may abort. If that controller dies before it has reached a source, repeating the change tells it.

Hosts of 0.3.0 are no longer supported, so that case and its test are gone.
