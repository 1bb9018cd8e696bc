# A controller without etcd showed a guest's old rules

**Found by** the tester of histories, on 0.3.0.

**How it showed.** A guest was pinned through one controller. Another, cut off from etcd, showed it unpinned for as long as the
cut lasted.

**Cause.** The view's rules were written over those in the host's reply, however old the view was.

**Fix.** A change is acknowledged only once the guest's host has it. So where the two differ, the view wins only if the ledger
confirms it within 0.5 s and has heard that host since it started.

**Test.** `a_controller_without_the_ledger_shows_the_rules_that_the_host_has`, on real processes.

**Cost.** Such a read takes 0.5 s longer, and has no `broken_rule`.
