# A rollout of etcd's hosts gave up after the first

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** With `--max-hosts-down 3` and a patch of 100 s, the runner gave up a minute after the first host was back, on a
blocker that named that host as cordoned.

**Cause.** The other two gave their turns back while they waited for the majority, and their waits doubled. A wait, and its old
blockers, outlasted the cause.

**Fix.** A wait for a cause that is no guest's ends, and its doubling starts afresh, once one of the hosts that were down with a
member is back. A fixed short wait was considered and dropped: each try reads `running` for a moment, so a runner would never give
up on a member that is really dead.

**Test.** `a_host_that_waited_for_the_majority_waits_no_longer_once_the_other_is_back`.

**Cost.** None. A member that is repaired without any cordon is noticed only when the wait ends.
