# A rebalance failed for a dead host's pinned guest

**Found by** the tester of the fixes to patch nights, a model, in [the wait for guests that come back](rebalance-ends-while-guests-come-back.md), before that was released.

**How it showed.** A dead host was fenced and cordoned, and had a pinned guest that restarts. Each rebalance of its rack waited 30 s, and exited with 1.

**Cause.** The wait went by the guest's rule alone.

**Fix.** No guest is waited for whose only place takes no guests, since that host is not evened out. Nor is one that may have been deleted, and so is not restarted.

**Test.** `a_rebalance_waits_for_no_guest_that_can_return_only_to_a_cordoned_host`.

**Cost.** None known.
