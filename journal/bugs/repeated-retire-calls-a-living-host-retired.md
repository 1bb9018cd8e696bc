# A repeated `host retire` called a living host retired

**Found by** the tester of membership and trust, a model.

**How it showed.** A late repeat rightly did nothing, but printed that the host was retired and that the ledger had been lost.

**Cause.** The command read an answer without `gave_up` as a retirement of a host that the ledger does not know.

**Fix.** It looks at the host's state, and says that the host has joined again.

**Test.** `a_repeated_retirement_spares_the_successor`.

**Cost.** None.
