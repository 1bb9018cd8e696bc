# A failed create caused a false gap

**Found by** the tester who checked a record of requests, a model.

**How it showed.** In 6 of 27 records a `gap` said that the ledger had lost writes, though no disk of it was touched.

**Cause.** Every write that gave something back from hosts counted as proof of a loss. Four more records, with each such write
printed, showed it once: just after the ledger's restart, a host gave back the rules of a guest that had no record. A create that
fails leaves those for a moment. The other such writes came from controllers with stale views, and left no gap.

**Fix.** Rules of a guest that the ledger does not know are still taken back, but prove nothing. If that guest really was
forgotten, the log has `ledger_restarted` or `log_began`.

**Test.** `rules_that_a_failed_create_has_left_with_hosts_are_no_sign_of_lost_writes`. One sighting does not show that this was
the only cause.
