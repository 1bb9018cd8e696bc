# A controller without the ledger loses a guest after five moves

**Found by** the tester of the core, a model.

**How it showed.** It answered every pause with `unreachable`.

**Cause.** It followed four hints, and then began again.

**Fix.** It stops only at a host that it has already asked.

**Test.** `a_call_follows_any_number_of_hints`.

**Cost.** A call may ask more hosts before it gives up. Not timed.
