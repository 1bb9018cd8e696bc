# One crash left a move with no outcome in a half-upgraded cluster

**Found by** the tester of this round's fixes, a model. A cluster of either release alone meets the deadline.

**How it showed.** With a controller of 0.3.0 and new hosts, the source's daemon died after the last pages. With a new controller
and hosts of 0.3.0, either daemon died as the source said go. The move had no outcome until that daemon returned.

**Cause.** An old controller waits for `dropped`, which a new destination with a filled copy did not say. A new controller waits
for a [pledge](../pledges.md), which an old host never gives.

**Fix.** The destination now [drops the pages of a dead daemon](dead-source-keeps-the-destination-from-draining.md), which ends the first case.

**The second has no fix.** An old host cannot be bound. Release 0.3.0 meets that deadline by a guess, and in this very case the guess is
wrong: it says `committed`, the destination's new daemon renounces, and the source takes the guest back. So [the outcome waits](../limit-late-outcomes.md).

**Test.** `the_last_pages_are_kept_until_the_daemon_that_has_the_state_is_known_to_be_dead`, and
`the_outcome_waits_for_the_silent_destination_of_a_source_that_knows_no_pledges`, which shows both endings.

Hosts of 0.3.0 are no longer supported, so that case and its test are gone.
