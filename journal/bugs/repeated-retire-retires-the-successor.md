# A repeated `retire` retired the next machine

**Found by** the tester of leads.

**How it showed.** While the successor's daemon was stopped, the same request gave up its running guest. A repeated `excuse`
excused the host on a later ledger.

**Cause.** Both routes dropped the request id.

**Fix.** The host's signed mark keeps the last eight of each, through a reinstatement and a lost ledger. A repeat answers with the
host as it is. Both commands take `--request-id`.

**Test.** `a_repeated_retirement_spares_the_successor` and `a_repeated_excuse_excuses_nobody_on_a_later_ledger`.

**Cost.** An excuse writes the mark. It still works while no host is up, and its id then lasts only as long as the ledger.
