# A labelled job leaves its hold on a recovered guest

**Found by** the tester of the clients, a model.

**How it showed.** Its resume by the old id got `not_found`, and the guest that had been booted afresh stayed paused.

**Cause.** The check of labels showed the old guest, and only commands follow to the heir.

**Fix.** If the guest is not found, the check takes the heir's labels from the ledger.

**Test.** `a_labelled_job_ends_its_hold_on_the_guest_that_was_booted_in_its_guests_place`.

**Cost.** One more look-up for a guest that is not found. Not timed.
