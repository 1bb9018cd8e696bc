# The repeat of a finished migration moved the guest again

**Found by** a model that checked the promises on repeats.

**How it showed.** A migration without a named destination committed, and the ledger was wiped. Its repeat under the same request id began another move.

**Cause.** A repeat finds its first answer by the attempt's id, and a ledger gets back only the attempts that are under way.

**Fix.** If the ledger has no record of the move that brought a guest to its host, a migration first asks that host for its signed arrivals.
One that the same request made is recorded again, and is the answer. Hosts of 0.3.0 have these too.

**Weighed.** Recording every arrival when the ledger is rebuilt would pass its limit of 250,000 records in a large fleet, and refuse all moves.

**What stays.** Only a guest's latest move is found. The repeat of an earlier or an aborted one [is refused](lost-ledger-repeats-an-earlier-migration.md).

**Test.** `a_finished_migration_is_not_repeated_after_a_lost_ledger`.

**Cost.** One call to the source, for a migration that names no other host and whose guest's last move has no record.
