# A rollout was `blocked` for a moment as a turn ended

**Found by** a tester, a model, in the fix that keeps the hosts of etcd's members in line.

**How it showed.** One of those hosts had another cordon. As a turn ended, the rollout named the next host as blocked by that turn. With `--wait-blocked 0s` the runner exited with 1.

**Cause.** The refusal stayed in the ledger until the next choice.

**Fix.** The refusal now says how many hosts were down, and a reader skips it once that has changed. Choosing again in the write that ends a turn
would put the planner into every `finish`, on a controller that may not tend the rollout.

**Test.** `a_rollout_is_not_blocked_as_a_turn_ends_if_a_members_host_has_another_cordon`, in the simulator.
Its ledger is slow, so that the moment outlasts many reads.
