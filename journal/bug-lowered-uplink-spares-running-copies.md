# A lowered uplink spares the copies that are under way (open)

**Found by** the tester of patch nights, a model.

**How it shows.** After `rack set --uplink`, a copy that has begun keeps its old rate. Later copies keep the new one.

**Cause.** A path's rate reaches the source once, in the attempt's plan. Hosts know nothing of racks.

**Why it is open.** It needs a new call to the source, and a pacer that can be added to a running copy. That was not tried, for lack of time.
`migration cancel` ends such a copy.

**Test.** `a_lowered_uplink_slows_a_copy_that_is_under_way` in the simulator is expected to fail.
