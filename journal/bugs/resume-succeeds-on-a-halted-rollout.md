# `rollout resume` exited with 0 although the rollout stayed halted

**Found by** the second tester of patch nights, a model, as a lead.

**How it showed.** Failed hosts held every turn, so nothing went on.

**Cause.** Without a command, the CLI only printed the answer.

**Fix.** It exits with 1, and says what to repair. The order is [still taken](allowing-more-failures-leaves-a-rollout-halted.md).

**Test.** `failed_hosts_stay_down_and_halt_the_rollout`.

**Cost.** None known.
