# A revoked token, or a former tenant's, ended a notice

**Found by** a tester, which is a model.

**How it showed.** A second controller's link to etcd stalled for 0.7 s around a revocation or a change of labels. A later call there acknowledged a notice, and the guest was moved at once.

**Cause.** Any call under a guest's path was let in on a view up to 1 s old, since the guest's host checks again. No host sees the calls for notices.

**Fix.** Only the listed routes that reach a host are let in so. All others, and any new one, wait for a current view before their token and labels are checked.

**Test.** `the_ledger_judges_the_token_of_a_call_that_changes_a_guest_there`.

**Cost.** One more read of the ledger for each such call.
