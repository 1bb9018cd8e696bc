# A drain's dry run overlooked a guest that was on its way

**Found by.** The comparison of dry runs with real runs on random fleets, in the simulator.

**How it showed.** The dry run said `done`, and the drain was blocked by a guest that had just arrived. Or it found no
room, although a move was about to make some.

**Cause.** The planner's copy of the fleet had the guests of only the drained hosts and of the 256 emptiest open ones. A
move from any other host never landed in it.

**Fix.** Drains and rollouts share one copy for dry runs, which has the sources of all moves that are under way or
planned.

**Test.** `simulator::scripts::dry_runs::a_drain_ends_as_its_dry_run_said`, seeds 616 and 1665.
