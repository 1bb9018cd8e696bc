# A rollout that waited for etcd's majority moved guests back and forth

**Found by** a tester, a model, as a lead. The test confirmed it.

**How it showed.** The ledger could spare none of the waiting hosts. Each was emptied, was not called safe, gave its turn back and got the
next one's guests, again and again at longer intervals.

**Cause.** The majority was looked at only once a host was empty, and a new turn needed only that the wait was over.

**Fix.** A host that has given its turn back gets another only when the ledger could spare it.

**Test.** `a_rollout_that_waits_for_the_majority_moves_no_guest_back_and_forth`, in the simulator.

**Cost.** The members are listed every 2 s while such a host waits. Each host is still emptied once, and once more after a `resume` or
under a new controller.
