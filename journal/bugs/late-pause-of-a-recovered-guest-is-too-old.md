# A pause that came after its resume got `too_old` from a recovered guest

**Found by** the tester of the fixes to holds and moves, a model.

**How it showed.** On a guest that had been recovered, a pause that arrived after its resume by request id got `too_old`, and not `too_late`. It took no hold.

**Cause.** The fix of [the hold that a recovery lost](resume-succeeds-for-a-hold-that-a-recovery-lost.md) filed the resume's own refusal as the pause's answer.

**Fix.** A pause that meets that bar gets `too_late`.

**Test.** `no_resume_succeeds_for_a_hold_that_may_have_gone_with_the_lost_copy` in `core/runstate`.

**Cost.** None.
