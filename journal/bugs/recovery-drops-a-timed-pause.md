# A recovery drops a timed pause

**Found by** a tester, which is a model.

**How it showed.** A source lifted its final pause, granted a timed pause, and lost power. The guest was recovered from the destination's copy, and ran under the hold.

**Cause.** A timed pause with an automatic id is copied only if the guest may come back under its id. That test forgot that a destination may save a copy.

**Fix.** It holds during any move, and after one that has failed, until the guest moves on or the mark is forgotten.

**Test.** `a_recovery_keeps_a_timed_pause_that_came_after_a_lifted_final_pause`.

**Cost.** Such pauses then wait for two other hosts' disks.
