# A member that `ledger` leaves out was said not to serve

**Found by** the tester of the operator's tools, a model.

**How it showed.** With two of three healthy members in `ledger`, their hosts were never safe to reboot, and the blocker said that the third does not serve.

**Cause.** The list of members asked only the configured ones, although the controller was connected to the others to compare stores.

**Fix.** It asks those too, if their stores match a majority's. They get no other work, so a host is still not safe if
only such members would be left, and the blocker then names `ledger`.

**Tests.** `a_member_that_is_not_configured_serves_while_it_runs_with_the_same_store` and `members_that_the_controller_does_not_use_vote_but_are_not_enough`.

**Cost.** One more read and one more scrape for each such member, whenever members are listed. A controller still looks for such members only when it
connects, and only if etcd has more voters than `ledger` has URLs. So a member that is replaced at a new address counts as down until the controllers are restarted, as the procedure has it.
