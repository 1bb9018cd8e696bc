# A host that could not be emptied kept another from being emptied

**Found by** the planner's comparison with an exhaustive search, on one of its random fleets, in CI.

**How it showed.** Two hosts were drained together. The first had a guest that fitted nowhere, and a member of a group
that is spread by rack. The second host's member fitted only in the first host's rack. Both hosts were refused, though
two moves empty the second.

**Cause.** The search moved guests off the host that it empties and off hosts that take guests, and off no others. Room
on a closed host is of no use, but its place in a group's domain is.

**Fix.** When a few hosts of one drain are refused, each is searched again, and members of groups may leave the others.
A host that gives one up is planned in the next round, so each plan can still be carried out alone.

**Test.** `tests::stalls::a_member_leaves_a_blocked_host_to_let_its_group_into_that_domain`. The random test is
unchanged.

**Cost.** Up to seven more bounded searches, in a small fleet with several blocked hosts.
