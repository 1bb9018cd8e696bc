# A resume succeeded on a guest that had been booted afresh under its hold

**Found** by the tester of the clients, a model. A job paused `web` under its own request id. The host lost power, and `host recover`
booted `web` afresh, with no hold. `guest resume web --pause-request-id ID` then succeeded, so the job trusted its copy.

**Cause.** A guest takes an unknown pause for one that never arrived, unless its generation shows a recovery. A successor is a new
guest, of generation 0.

**Fix.** A successor starts with a receipt that says what it is, and then answers as a recovered guest does: `too_old`. That still bars
the pause, and still ends a client's withdrawal. A receipt needs no new format, and a process of 0.3.0 passes it on.

**Tests.** `no_resume_succeeds_for_a_hold_that_went_with_the_lost_guest` in `afresh.rs`, and
`no_resume_of_a_lost_hold_succeeds_on_a_guest_that_was_booted_afresh` in runstate's `recoveries.rs`.

**Cost.** A successor also refuses the resume of a pause that really never arrived.

**Limits.** The receipt lasts as long as callers' own request ids: 12 hours and 2 million commands at least. A guest that 0.3.0 boots has none.
Nor has one that an operator creates or restores under an old name, where callers must name the guest's id. Refusing on every guest whose
name may have been used was considered and not built: after a lost ledger that is every new guest.
