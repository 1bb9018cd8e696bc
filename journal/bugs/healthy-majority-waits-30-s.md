# Open: a majority of etcd that agrees can wait for 30 s

**Found by** the tester of this round's last fixes, a model, in [the fix for a second restore](second-restore-stops-etcd-for-good.md).

**How it shows.** After a restore, a member of the undone history still runs. Of five members one is off and two restart. Three agree and are a majority, but the ledger stayed down for 35 s in 4 of 5 runs.
So it can with three members, if the odd one runs 0.3.0. With one history, no member waited in 71 tries.

**Cause.** The members that wait do not count each other, and the odd one makes way only for a majority of them.

No fix was built. The earlier one stays, since it ends an outage that had no bound.

**Test.** `returns::and_not_for_long`, which is expected to fail. It has three members, of which the odd one never makes way.
