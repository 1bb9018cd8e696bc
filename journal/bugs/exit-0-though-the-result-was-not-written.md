# The CLI exited with 0 although its result was lost

**Found** by the tester of clients, a model. With stdout on a full disk, a token that is shown once was lost, and a hold
was left with no epoch.

**Cause.** Printing dropped every error, so as to survive a closed pipe.

**Fix.** Any other error is remembered. The command runs to its end, says so and exits with 1. `guest pause` then ends
its hold, unless the request id is the caller's, under which an earlier run may rely on it.

**Test.** `a_result_that_cannot_be_written_is_a_failure_and_leaves_no_hold` in `cluster/cli_holds.rs`.
