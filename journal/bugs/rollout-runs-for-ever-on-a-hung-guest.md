# A rollout with one hung guest was `running` for ever

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** One guest's process was stopped. After its host's first turn the rollout showed no blocker and no move, and its
runner never gave up.

**Cause.** The planner passes over a host whose guest has an unsettled move, and gives no reason. No reason meant that the rollout
could get on.

**Fix.** Such a host shows the moves that are stuck on it, and the steps of plans that are blocked, read from the view at each
look. A rollout is `blocked` only if every waiting host has a blocker, so one that waits for a healthy move keeps it `running`.

**Test.** `a_rollout_stays_blocked_by_a_hung_guest_and_goes_on_when_that_does`, on real processes.

**Cost.** None.
