# A fast clock ends the digests of requests

**Found by** the model that fixed [its twin for migrations](fast-clock-lets-a-migration-act-again.md).

**How it shows.** The ledger is lost, and the controller's clock is more than 12 hours ahead. The repeat of a cordon from before its host's last eight acts again. By the code,
so does that of a fence or of an older change of settings.

**Cause.** A digest ends at a time on the wall clock, and nothing else says how old a carried one is.

**Fix.** A ledger writes a receipt before it takes records back from hosts. Receipts end by the monotonic clock. While that one lasts, no digest without receipts ends, and no carried order of a move.

Ignoring the time would refuse for ever an id that a job uses once a day. Counting from each controller's start would have revived a full filter, which refuses most new ids, with no ledger lost.

**Cost.** For 12 hours after a lost ledger, an id that was last used long before can get `too_old`.

**Test.** `a_fast_clock_does_not_let_a_cordon_act_again_after_a_lost_ledger`.
