# A lost ledger repeats a change from before the last eight (open)

**Found by** the helper who listed the known bugs, a model, by reading the code.

**How it shows.** A guest's rules, a host's settings or an uplink are changed nine times, and the ledger loses its disk. The repeat of the
first change undoes the later ones.

**Cause.** Hosts carry a record with its last eight requests. [The receipts of earlier ones](bug-late-repeat-undoes-a-change-of-settings.md) are only in the ledger.

**Not built.** Hosts could carry receipts as they do [migrations' requests](bug-lost-ledger-repeats-an-earlier-migration.md). That would move the bound
to about a thousand changes in the cluster, and not end it, since hosts' notes must stay small.

**Test.** `a_change_before_the_last_eight_is_not_repeated_after_a_lost_ledger`, which is expected to fail.
