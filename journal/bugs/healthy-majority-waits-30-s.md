# A majority of etcd that agreed waited for 30 s

**Found by** the tester of this round's last fixes, a model, in [the fix for a second restore](second-restore-stops-etcd-for-good.md).

**How it shows.** After a restore, a member of the undone history still runs. Of five members one is off and two restart. Three agree and are a majority, but the ledger stayed down for 35 s in 4 of 5 runs.
So it can with three members, if the odd one runs 0.3.0. With one history, no member waited in 71 tries.

**Cause.** The members that wait do not count each other, and the odd one makes way only for a majority of them.

**Fix.** [Supervisors compare their notes](../etcd-branches.md), so those that wait count each other. Once they are a majority they ask the odd one to stop.
If its supervisor does not call, they wait for 7 s.

**Test.** `returns::a_member_of_another_branch_that_never_makes_way_does_not_delay_the_others_for_long`.

**Cost.** An odd member of an earlier release needs about 4 s to make way. If it takes over 7 s, the others start beside it.
