# A fast clock ends the digests of requests

**Found by** the model that fixed [its twin for migrations](fast-clock-lets-a-migration-act-again.md).

**How it shows.** The ledger is lost, and the controller's clock is more than 12 hours ahead. The repeat of a cordon from before its host's last eight acts again. By the code,
so does that of a fence or of an older change of settings.

**Cause.** A digest ends at a time on the wall clock, and nothing else says how old a carried one is.

**Open.** Ignoring that time would refuse for ever an id that a job uses once a day. Counting from when a ledger got the record back would do, but the view does not know which writes
were such. `a_fast_clock_does_not_let_a_cordon_act_again_after_a_lost_ledger` is expected to fail.
