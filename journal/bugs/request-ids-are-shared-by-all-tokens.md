# Request ids are shared by all tokens

**Found by** the model that built [call-offs](../call-offs.md).

**How it shows.** One token calls off a request id that has had no try yet. Another token's first snapshot under that id then gets `too_late`.

**Cause.** A call-off has to bar a try that is still on its way, and a guest's memory of requests does not say whose they are.

**Open.** No fix was tried. Keeping ids apart by token would change the receipts that guests carry between releases. `one_tokens_call_off_does_not_bar_anothers_first_snapshot` is expected to fail.
