# A drain hung when a member of a spread group was created

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** A plan moved two members of a group. A third was created on one of its destinations, and the drain stood still,
`running` with no blocker.

**Cause.** A step that broke the spread rule was kept as long as any other member had a step in the plan, even one that was not in
its way.

**Fix.** The step is kept only if each member in the destination's domain is moving, or leaves it by an earlier step of the same
plan. Otherwise the host is planned again.

**Test.** `a_plan_is_made_again_when_a_new_member_of_a_group_takes_a_place_in_it`.

**Cost.** None.
