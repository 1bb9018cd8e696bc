# A restarted rollout doubled the hosts that were down

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** A rollout with `--max-hosts-down 2` was cancelled while two hosts rebooted, and started again. Four were down
at once.

**Cause.** The new rollout counted a host that the old one was patching as merely waiting.

**Fix.** Each of a rollout's hosts that another rollout has handed out counts as down. The rollout is `running` while it waits
for those.

**Test.** `a_rollout_counts_the_hosts_that_a_cancelled_one_is_still_patching`, on real processes.

**Cost.** None. Hosts that the new rollout does not list do not count.
