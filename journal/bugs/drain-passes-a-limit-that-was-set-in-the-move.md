# A move passed a limit that was set during it

The tester of patch nights, a model, found this. `guest set --max-blackout 100ms` succeeded, and the guest was then stopped for
seconds.

**Cause.** A move's limits are fixed when it is recorded.

**Fix.** While a guest moves, a lower `max_blackout` and a higher `min_progress` are refused. So is a change of `if_stuck` under a
last resort.

**Test.** `the_limits_of_a_moving_guest_can_only_be_loosened`. An older test raised `min_progress` in a move, and now lowers it.

**Cost.** The owner must wait for the move, or cancel it.
