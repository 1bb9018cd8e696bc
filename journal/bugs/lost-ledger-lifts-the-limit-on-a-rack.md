# A lost ledger lifted the limit on a rack

**Found by** a tester, which is a model. A rack's other hosts were patched while one was rebooting, or dead.

**Cause.** A host without a record was no outage.

**Fix.** It is one. If its label is unknown too, it holds up every domain.

**Test.** `a_rack_stays_limited_by_a_host_that_a_new_ledger_has_not_heard`.

**Cost.** After a lost ledger, such a rollout may wait for that host to be back, excused or retired.
