# A rollout's report changed its verdict the next day

**Found by** the tester of patch nights, a model.

**How it showed.** After a failed host was repaired, `rollout report` exited with 0, and 12 hours later with 1. A repair that took
longer than that got `not_found`.

**Cause.** Once the record is trimmed the log is judged. That counted every `patch_failed`, and every loss in the fleet. Trimming
spared only rollouts with a host that was handed out.

**Fix.** A night lists its repairs, and an order's last event says how many of its own guests were lost. A rollout is kept while a
failed host has its cordon.

**Test.** `the_log_gives_the_verdict_that_the_record_gave` and `a_rollout_is_kept_while_a_failed_host_awaits_its_repair`.

**Cost.** An event has a new key, `lost`, and a night has `repairs`. Such a rollout's record stays longer.
