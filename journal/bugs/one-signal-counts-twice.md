# One signal counted twice, and killed a patch

**Found by** the tester of the clients, a model.

**How it showed.** `timeout 6h stillpoint rollout start … -- PATCH` ran out, and the patch was killed in 3 and in 5 of 20 runs. One Ctrl-C to two nested `guest pause` commands killed the inner command in its clean-up, in 20 of 20.

**Cause.** A second signal means "kill them", and was awaited from the instant of the first. GNU `timeout` signals its child and then its group. An outer `pause` sends SIGTERM to what has just had the terminal's SIGINT.

**Fix.** One function awaits a second signal for both, and passes over those of the first second.

**Tests.** `the_echo_of_a_signal_does_not_kill_a_patch`, `the_echo_of_a_signal_does_not_kill_the_command` and `a_later_signal_does`.

**Cost.** A quick double Ctrl-C counts as one.
