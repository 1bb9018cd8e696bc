# Request ids are shared by all tokens

**Found by** the model that built [call-offs](../call-offs.md).

**How it shows.** One token calls off a request id that has had no try yet. Another token's first snapshot under that id then gets `too_late`.

**Cause.** A call-off has to bar a try that is still on its way, and a guest's memory of requests does not say whose they are.

**Fix.** A second receipt names the token that barred the id, and another token's first snapshot passes that bar. A further call-off by anyone else makes it hold for all, as an administrator's does.
A pause stays barred for all, since a job may cancel it with a new token. A guest's process of an earlier release keeps the old rule, and so does one that was recovered, whose id may have had a try.

**Cost.** One more receipt for each call-off that overtakes its request.

**Test.** `one_tokens_call_off_does_not_bar_anothers_first_snapshot`.
