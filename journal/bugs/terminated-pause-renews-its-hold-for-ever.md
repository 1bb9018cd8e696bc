# A terminated pause renewed its hold for ever

**Found by** the tester of this round's fixes, a model. Release 0.3.0 does not have it.

**How it showed.** `guest pause --ttl 2s -- JOB` got one SIGTERM, as from `timeout`. A helper of the job ignored
SIGTERM, and the guest was still paused 40 s later.

**Cause.** The CLI ends the hold only when all that the job has started has ended. Only a second signal killed them.

**Fix.** They are also killed after the hold's ttl, or after 30 s if it has none. That is how long the guest would wait
if the CLI itself had been killed.

**Test.** `a_command_that_ignores_the_signal_is_killed_after_the_ttl` in `engine/stillpoint/tests/cluster/cli_holds.rs`.

**Cost.** A job that needs longer than its ttl to clean up is cut short.
