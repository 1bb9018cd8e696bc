# A drain or rollout that begins beside other moves can end otherwise than its dry run

**Found by.** The comparison of dry runs with real runs on random fleets, in the simulator.

**How it showed.** In 18 of 6,000 runs on nearly full fleets, one was blocked and the other not. With the real run
started after the moves had landed, all 6,000 agreed.

**Cause.** The dry run plans for the fleet at rest. The real run plans at once, and gives away room that an arriving
guest needs.

**Fix.** None yet. The real run says that it is blocked, and why.

**Test.** `cluster::nights::a_rollout_that_starts_before_another_move_has_landed_ends_as_its_dry_run_said` is expected to
fail.

**Tried first.** Two designs were weighed, and neither was built. Waiting for earlier moves is exact, but one large
guest would hold up a whole night. Waiting only if a rehearsal of the first choice ends blocked needs the times at which
the moves land, which nobody knows.
