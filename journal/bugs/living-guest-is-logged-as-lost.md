# A living guest was logged as lost

**Found by** a tester of patch nights, a model, on the real program. Its script was lost, so the case was staged again from its name.

**How it showed.** The ledger went back to before a move whose destination was silent. No call said that the guest was lost, but the log had `guest_lost`.

**Cause.** A guest that its host lacks is recorded as lost at once, and shown so only when no silent host can have it. The event went by the record.

**Fix.** Such a record notes that its loss is untold. The event comes with the write that clears the note, or that restarts, recovers or replaces the guest.
A guest that turns up has neither `guest_lost` nor `guest_found`.

**Failed attempt.** That write at first made a restart forget which hosts had answered, which `a_restart_needs_each_hosts_answer_only_once` caught. A write that only serves reports no longer does.

**Test.** `a_guest_that_lives_on_a_silent_host_is_not_logged_as_lost` and `a_guest_on_a_silent_host_is_logged_as_lost_once_that_host_is_given_up`.

**Cost.** One more write for such a loss, and its event can come 0.5 s after it is shown. A controller of 0.5.0 that rewrites the record drops the note, and so the event.
