# A resume succeeds although its hold had lapsed

**Found by** a tester, which is a model.

**How it showed.** A timed pause lapsed on a cut-off destination, and the guest ran. A recovery from the source's saved copy brought the hold back, and its resume succeeded.

**Cause.** The saved copy has its leases as they were at the seal.

**Fix.** Unless the controller proves that no copy has run since the save, [the recovery](../what-a-recovery-inherits.md) marks those holds as broken. They still hold the guest, and their owners get `hold_lapsed`.

**Test.** `a_recovery_does_not_hide_that_a_hold_may_have_lapsed_since_the_save`.

**Cost.** A job may be told of a lapse that never happened.
