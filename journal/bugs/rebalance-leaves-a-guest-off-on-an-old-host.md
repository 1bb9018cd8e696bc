# A rebalance left a guest off on a host of 0.4.0

The tester of patch nights, a model, found this. The guest was shut down for its move, and nothing started it.

**Cause.** Drains and rebalances each chose the resort, and only drains looked at the destination's release.

**Fix.** Both get their moves from `Setbacks::next_move`.

**Test.** `no_guest_is_restarted_on_its_way_to_a_host_that_would_leave_it_off`.

**Cost.** A rebalance has no restart for a guest whose destination runs 0.4.0.
