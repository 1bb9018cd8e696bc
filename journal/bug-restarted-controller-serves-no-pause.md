# A controller that restarts while etcd is down serves no pause

Found by the second tester of leads, a model. Such a controller answered 503 to pauses and to `/metrics`. Half of it is open.

**Cause.** It has no view by which to find a guest's host, or a host to judge the token.

**Fixed.** It serves `/metrics`, by the revocations on its own disk.

**Open.** It still refuses calls on guests, as not sent. The guest's host serves them, and so does any controller that has
not restarted. Two designs were considered, and neither was built:

- Asking the hosts whose heartbeats it gets. It cannot know which are retired, so it could acknowledge a pause on a copy
  that has been replaced, while the real guest runs. That is worse than a refusal.
- Keeping placements and retirements on each controller's disk. That is a second store, with its own staleness.

**Test.** `monitoring::a_controller_that_restarts_while_the_ledger_is_down_serves_pauses` among the cluster tests, which
is marked as expected to fail.
