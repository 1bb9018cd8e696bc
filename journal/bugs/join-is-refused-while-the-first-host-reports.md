# `join` was refused while a new cluster's first host reported

**Found by** the check of the guides, twice, on a crowded machine.

**How it showed.** The first host had just been started. The second's `join` failed with `unreachable`: "the ledger has just started, and is still hearing from the hosts".

**Cause.** A first host's answer starts a gathering. The check of a token waits for that to end, but `note_use` refused at once if it began just after the check.
`join` made one try, and another `join` makes another key, which a used invitation refuses.

**Wrong turn.** For 0.5.1 the guide joined all hosts before it started one. That hid the bug, and the guide has its old order again.

**Fix.** `note_use` waits for the gathering, as other changes do. That wait is 6 s and a gathering can last 60, so `join` also repeats with the same key, and `invite` with the same request id.
Both first connect, so that a wrong address or authority still fails at once.

**Cost.** Against a controller that runs and has no ledger, both now fail after a minute. They print the refusal at once.

**Tests.** Seventeen plain tries did not hit the moment, so `an_invitation_that_is_used_while_the_ledger_gathers_admits_one_key` stages it in the simulator.
`invite_and_join_wait_for_a_ledger_that_is_not_ready` runs the commands. Both failed before the fix.
