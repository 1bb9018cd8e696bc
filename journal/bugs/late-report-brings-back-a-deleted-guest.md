# A late report brought back a deleted guest

**Found by** the tester of the signed record, a model. A host that could not dial its controller reported a move after both that
and its deleted guest had been trimmed. The guest was listed as lost, and `host recover` booted it.

**Cause.** A host repeated its last report for ever, though trimming assumes that none is over a minute old.

**Fix.** It gives up after 45 s, since a ledger that knows the move asks by itself. For hosts of 0.3.0, a ledger that has all
answers ignores a finished word on an unknown move of an unknown guest, unless it tells of a death or a saved copy.

**Test.** `a_report_that_outlasts_the_record_of_its_move_does_not_bring_a_deleted_guest_back`.

**Cost.** A ledger that is lost, and away for over 45 s, does not get back the moves that ended just before.
