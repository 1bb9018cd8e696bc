# Reports left out who repaired a host, and why a move aborted

**Found by** a newcomer who tried the release, a model.

**How it showed.** `rollout report` did not say who had forced a failed host to `done`. The event of a move that aborted in an
outage had no reason.

**Cause.** A night had no list of repairs. An abort's event took only the record's reason, which a restarted daemon does not give.

**Fix.** The report lists repaired hosts with their actors. The event has the same reason as `migration show`, which may be only
that a host ended it.

**Test.** `the_report_says_who_repaired_a_failed_host` and
`an_abort_is_logged_with_a_reason_although_both_hosts_finished_before_it`.

**Left.** A better reason that a host gives later is not added to the event, but hosts now [keep theirs](abort-in-an-outage-has-no-reason.md).

**Cost.** A night has a new key, `repairs`.
