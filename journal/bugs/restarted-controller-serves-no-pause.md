# A controller that restarted while etcd was down served no pause

**Found** by the second tester of leads, a model. Such a controller answered 503 to pauses and to `/metrics`.

**Cause.** It had no view by which to find a guest's host, or a host to judge the token.

**Fix.** It serves `/metrics` by the revocations on its own disk. And it asks each host whose heartbeat it must refuse
which guests it has. After 3 s of that it serves commands for, and shows, a guest that exactly one host claims. That host judges
the token. It never says that a guest does not exist.

This was rejected at first, since it could pause a replaced copy on a retired host. But it now has the retirements and
revocations on its disk, a host that has heard of its retirement refuses, and two claims cancel out. What remains is a
retirement that neither has heard of, with the true host out of reach. A controller that is cut off and has not restarted has the same.

**Test.** `monitoring::a_controller_that_restarts_while_the_ledger_is_down_serves_pauses` among the cluster tests.

**Cost.** One inventory for each host whenever its guests change, until the ledger has been read. While it is only slow to read, [at most 1,024](restarted-cut-off-controller-serves-nothing.md) are asked.
