# A rollout that stayed halted was logged as resumed

**Found by** the tester of patch nights, a model.

**How it showed.** One failed host held a rollout's only turn. `rollout resume --max-failures 3` left it `halted`, the log said
`rollout_resumed`, and the runner advised only another resume.

**Cause.** Only the report knew that failed hosts held every turn.

**Fix.** The order's record says so too. The log has `rollout_halted` with that reason, and `rollout_resumed` once a repair frees
a turn. The runner names the command for a repaired host. The resume is still accepted, since it lets the rollout go on by itself
after the repair.

**Test.** `a_rollout_whose_failed_hosts_hold_its_turns_is_logged_as_halted`.

**Cost.** The order's record has a new field, `is_out_of_turns`, and one more event is logged.
