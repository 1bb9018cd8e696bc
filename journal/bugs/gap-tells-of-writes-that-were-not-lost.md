# A gap told of writes that were not lost

**Found by** the tester who checked a record of requests, a model.

**How it showed.** In 6 of 27 records a `gap` said that the ledger had lost writes, though no disk of it was touched.

**Cause.** Every write that gave something back from hosts counted as proof of a loss. Printing each such write showed two
that prove nothing:

- A host that has no intent yet carries a blank one, which a controller can take back although it was never written. The
  audit's drill in which controllers die showed that in 4 of 4 runs on etcd.
- Just after the ledger's restart, a host gave back the rules of a guest that had no record. A create that fails leaves those
  for a moment. One of four records under load showed that.

A third came from a later tester's one gap after a host returned on an old disk. An intent lists only its latest ancestors, so an
older one is merged in case it was missed. That was found by reading; the tester's run was not traced.

**Fix.** All three are still taken back, but log no gap. A ledger that has really forgotten such a host or guest has logged
`ledger_restarted` or `log_began`.

**Test.** `rules_that_a_failed_create_has_left_with_hosts_are_no_sign_of_lost_writes`, `a_blank_intent_is_no_sign_of_lost_writes`,
`an_intent_from_before_all_listed_ancestors_is_no_sign_of_lost_writes`, and that drill.

**Failed attempt.** The fix for blank intents was undone once, because it shifted a simulated run onto
[another bug](write-that-waited-is-refused.md).

**Cost.** A real loss of only such writes logs no gap of its own.
