# A guest whose start was never recorded is dropped with its durable stop

**Found by** a tester of clients' records, a model.

**How it showed.** The controller died during a create or `recover --afresh`. The guest took a durable suspend through its host, and then died. The ledger dropped it as if it had
never started, and the repeat made another, which ran.

**Cause.** An audit deleted a starting record whose guest was not on its host, without asking whether it had been there.

**Fix.** The audit first records the start if the host has seen the guest die, or if it or a neighbour has a copy of its stops. The guest is then lost like any other.

**A twin.** Retiring the host drops a starting successor unheard. The guest that it was to replace then counts as one whose stops are unknown, and comes back held.

**Test.** `a_stop_outlives_a_fresh_guest_that_dies_before_the_ledger_knows_of_its_start`.

**Cost.** Up to five calls and 0.5 s in an audit that gives up a create.
