# A restart gives a hold its whole ttl again

**Found by** the tester of the fixes to fencing and restarts, a model. It was never released.

**How it showed.** A hold with 2 s left came back with 20 s, and one that had just lapsed came back too.

**Cause.** The copy has the guest's clock as of its last change.

**Fix.** Each keeper adds the time for which it has had the copy, which is never too much. Sending the clock every few seconds would have
cost a write each time.

**Test.** `a_restart_gives_a_hold_no_more_time`.

**Cost.** None. After every keeper has restarted, the hold can still last longer than it had left.
