# A retried host that was blocked took a turn every few seconds

**Found by** the simulator, in one of 500 fresh rollouts: `stillpoint-sim replay 7100099 --rollout`.

A VM stays through its host's patch, and its owner withdraws `if_pinned` after that has begun. The patch fails, and the operator runs `rollout retry`.
The VM now blocks the host, which gives its turn back after 3 s. A retry was taken to be empty, so it got another turn at once, without the wait that other hosts get.

The rollout then alternated between `running` and `blocked`, and logged `host_emptying` each time.
A retry that `--before` refused was worse: the check ran 144 times in 10 s, and the rollout stayed `running` and gave no reason.

**Fix.** A retry waits out its setback, as a first try does. The record of obstacles names the retries that rest, so the rollout is `blocked` meanwhile, and says why.

**Test.** The script `a_retry_that_is_vetoed_rests_and_says_why`.
The seed then got further, and failed for [another bug](retry-starts-a-vm-on-a-failed-host.md).
