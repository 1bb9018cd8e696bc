# A delete by name killed the living namesake just after a restart

**Found by** the tester of membership and trust, a model.

**How it showed.** A lost and a living guest shared a name. While a restarted controller heard from its hosts, `guest delete` of
that name succeeded, and ended the living one.

**Cause.** The client turns a name into an id. If `show` got a retryable refusal, it took the one living guest from the list, and
ignored lost ones. During a gathering, the refusal of two namesakes is retryable.

**Fix.** The client takes an id from the list only if that has exactly one guest of the name.

**Test.** `a_name_that_a_lost_guest_shares_deletes_neither_while_the_ledger_gathers`.

**Cost.** None. A client of 0.3.0 still picks the living one.
