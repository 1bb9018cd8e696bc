# A rollout went on refusing a host after its uplink was raised

**Found by.** The tester of patch nights and monitoring, a model. 0.3.0 did not have it.

**How it showed.** A host did not fit the window. After `rack set --uplink` and `rollout resume`, it paused again with
the same reason.

**Cause.** A choice that finds no host is not repeated while its fingerprint is the same, and the fingerprint left out
the racks.

**Fix.** The planner's fleet hashes itself, with all that a plan depends on. The drains' planner had the same gap.

**Test.** `cluster::nights::a_host_that_was_too_slow_gets_its_turn_once_its_uplink_is_raised`.
