# A move that ended in an outage stayed open

**Found by** the tester of the record, a model. Release 0.3.0 passes.

**How it showed.** A move ended while its hosts could not report for 55 s. With all well again it had no outcome until its deadline,
kept its room, and held up other moves of its guest and a drain of its source.

**Cause.** An [earlier fix](late-report-brings-back-a-deleted-guest.md) gave a report up after 45 s, since the ledger asks by itself.
But it asks only once the move is called off.

**Fix.** After each 45 s the host asks whether the ledger still has the move unsettled, and goes on if so. Such a record is not trimmed
for another minute, so the report still cannot outlast it. Controllers of 0.3.0 answer that call too.

**Test.** `a_move_that_ends_while_its_hosts_cannot_report_has_its_outcome_once_they_can`.
