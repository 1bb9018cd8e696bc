# A later rollout started a VM that was off

**Found by** a tester, which is a model. The VM had been recovered from a retired host, and left stopped.

**Cause.** Its shutdown still had the first rollout's mark, which any rollout took for its own.

**Fix.** A stay notes the stamp under which it found the guest off, and owes nothing for that one.

**Test.** `a_guest_that_an_earlier_rollout_has_given_up_stays_off`.

**Cost.** None.
