# A lost ledger repeats a change from before the last eight

**Found by** the tester who listed the known bugs, a model, by reading the code.

**How it shows.** A guest's rules, a host's settings or an uplink are changed nine times, and the ledger loses its disk. The repeat of the
first change undoes the later ones.

**Cause.** Hosts carry a record with its last eight requests. [The receipts of earlier ones](late-repeat-undoes-a-change-of-settings.md) are only in the ledger.

**Fix.** [Hosts carry digests](../digests-of-requests.md) of the rest. An earlier guess here was that the bound could only be moved.

**Test.** `a_change_before_the_last_eight_is_not_repeated_after_a_lost_ledger`.
