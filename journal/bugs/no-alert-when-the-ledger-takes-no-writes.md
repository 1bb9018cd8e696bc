# No alert fired while the ledger took no writes

Found by the tester of clients, a model. With the embedded ledger's disk full, nothing could be made or moved, and no
rule was true.

**Cause.** The only gauge of the ledger timed reads, which come from memory.

**Fix.** Every write passes one function, which notes since when writes have failed or gone unanswered. That is
`ledger_refusing_writes_seconds`, and `LedgerDown` fires on it. While it is above zero a controller writes its own
record twice a second, so the alert ends when the cause does.

**Test.** `monitoring::a_gauge_shows_for_how_long_the_ledger_has_refused_writes` among the cluster tests, and
`alerts.test.yml`.

**Cost.** A lone controller learns of a full disk only at its next write.
