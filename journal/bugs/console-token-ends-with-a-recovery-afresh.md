# A console token ends with `recover --afresh`

**Found by** the tester of the fixes to fencing and restarts, a model. It was never released.

**How it showed.** The tenant got `not_found` for its own VM.

**Cause.** The token had just been bound to an id, and such a recovery gives a new one.

**Fix.** A controller takes a console call by the old id to the heir, as it does a resume.

**Test.** `a_console_by_the_old_id_reaches_the_guest_that_was_booted_in_its_place`.

**Cost.** None known. It only removes a refusal.
