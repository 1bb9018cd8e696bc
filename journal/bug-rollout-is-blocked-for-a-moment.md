# Open: a rollout is `blocked` for a moment as a turn ends

**Found by** the tester of this round's last fixes, a model, in the fix that keeps the hosts of etcd's members in line.

**How it shows.** One of those hosts has another cordon. As a turn ends, the rollout names the next host as blocked by that turn. With `--wait-blocked 0s` the runner exits with 1; with 1 s it goes on.

**Cause,** by reading. The refusal is kept until the next choice.

No fix was tried.

**Test.** `a_rollout_is_not_blocked_as_a_turn_ends_if_a_members_host_has_another_cordon`, in the simulator, is expected to fail.
Its ledger is slow, so that the moment outlasts many reads.
