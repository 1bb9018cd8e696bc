# A drain or rollout that begins beside other moves can end otherwise than its dry run

**Found by.** The comparison of dry runs with real runs on random fleets, in the simulator.

**How it showed.** In 18 of 6,000 runs on nearly full fleets, one was blocked and the other not. With the real run
started after the moves had landed, all 6,000 agreed.

**Cause.** The dry run plans for the fleet at rest. The real run plans at once, and gives away room that an arriving
guest needs.

**Fix, in part.** While moves from before a rollout are under way, `rollouts/foresight.rs` rehearses up to 64 later turns twice: with the
turns that it is about to give, and with those planned once the moves have landed. It waits only if that gives more hosts a turn. It never waits for a
later move, for one that is stuck, or for one whose deadline lies beyond half of what is left of its window. A dry run also frees the room of copies that
ended moves have yet to clear.

**What is left.** Of 6,000 rollouts begun at once, one was blocked although its dry run was done (`FLEETS=0..6000`). So was one of 18,000 begun
at rest, as before. Neither was traced. A drain still plans at once, and either kind of run can do better than its dry run said.

**Tests.** `cluster::nights::a_rollout_that_starts_before_another_move_has_landed_ends_as_its_dry_run_said`, and the simulator's
`a_rollout_that_begins_beside_other_moves_is_done_if_its_dry_run_was`. Its `a_rollout_in_a_nearly_full_fleet_is_done_if_its_dry_run_was` is expected to fail.

**Cost.** A rollout that would otherwise be blocked waits until the earlier moves end, at most for their deadlines.

**Tried first.** Always waiting for earlier moves is exact, but one large guest would hold up a whole night. Rehearsing with the chosen
hosts first, and not in the dry run's order, repeated the bad choice, and left four of 6,000.
