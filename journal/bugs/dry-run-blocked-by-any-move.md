# Any move under way blocked a dry run

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** While one guest migrated, the dry run was `blocked` with no blocker, and left out both of that move's hosts.
The rollout itself went well.

**Cause.** Moves under way never ended in a rehearsal.

**Fix.** They are landed first, and so are the steps that drains have planned. A move that is stuck is not, and is named as the
rollout would name it.

**Test.** `a_dry_run_lets_the_moves_that_are_under_way_land`, on real processes.

**Cost.** The time that those moves still need is not counted.
