# A restart forgets request ids

**Found by** the tester of clients' records, a model.

**How it showed.** After its process had died, a guest took a hold for a pause that had ended, and for one that had been withdrawn.
`seen_epoch` did not help.

**Cause.** The new process had no receipts, and did not know that.

**Fix.** It refuses a `seen_epoch` from before the restart, and inherits digests of the latest other commands. See [What a successor
inherits](../what-a-successor-inherits.md).

**Test.** `an_ended_or_withdrawn_pause_takes_no_hold_after_a_restart` and
`a_request_that_was_first_sent_before_a_restart_only_ends_what_it_names`.

**Cost.** An older id without `seen_epoch` still acts again.

**A twin,** from a record under load: a guest that was booted afresh may count from a lower epoch, and answered an old wake with `stale_epoch`.
It now says `too_old` (`an_heir_that_counts_from_a_lower_epoch_does_not_deny_that_an_old_wake_has_acted`).
