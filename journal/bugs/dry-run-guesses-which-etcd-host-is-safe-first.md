# A dry run guessed which member's host would be safe first

**Found by** the tester of the operator's tools, a model.

**How it showed.** Two hosts carried members of etcd, and one had a plain cordon. With `--max-hosts-down 2` the dry run exited 0. The rollout emptied
both at once, the cordoned one was safe first and stayed so, and the other was blocked for good.

**Cause.** The dry run begins a turn only when the ledger can spare the host. The rollout began both, and the first to be empty won.

**Fix.** While a member's host with another cordon is yet to be patched, the rollout goes by the dry run's rule. A host waits only for a turn that goes on.
The order is the planner's, as before, so the cordoned host may still come first. The dry run then says that the other is blocked.

**Test.** `a_members_host_that_stays_cordoned_does_not_overtake_another_as_the_dry_run_says`.

**Cost.** In such a rollout, members' hosts are no longer emptied side by side.
