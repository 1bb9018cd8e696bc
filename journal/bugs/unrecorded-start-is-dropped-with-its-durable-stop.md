# A guest whose start was never recorded is dropped with its durable stop

**Found by** a tester of clients' records, a model.

**How it showed.** The controller died during a create or `recover --afresh`. The guest took a durable suspend through its host, and then died. The ledger dropped it as if it had
never started, and the repeat made another, which ran.

**Cause.** An audit deleted a starting record whose guest was not on its host, without asking whether it had been there.

**Fix.** The audit first records the start if the host has seen the guest die, or if it or a neighbour has a copy of its stops. The guest is then lost like any other.

**Twins.** If the guest died before its host had answered, the create took `not_here` for a refusal, and dropped the record itself. The simulator met that at seed 125 with `--local-disks`,
where a late inventory then brought the guest back beside the one that it was to replace. Such a create now gets `unreachable`, and leaves the record to the audit.

Retiring the host drops a starting successor unheard. The guest that it was to replace then counts as one whose stops are unknown, and comes back held.

**Tests.** `a_stop_outlives_a_fresh_guest_that_dies_before_the_ledger_knows_of_its_start` and `a_stop_outlives_a_fresh_guest_that_dies_before_its_host_has_answered`.

**Cost.** Up to five calls and 0.5 s in an audit that gives up a create. The name of a guest that dies in its create is taken for 10 s.
