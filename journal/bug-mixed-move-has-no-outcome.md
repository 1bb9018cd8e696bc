# One crash leaves a move with no outcome in a half-upgraded cluster (open)

**Found by** the tester of this round's fixes, a model. A cluster of either release alone meets the deadline.

**How it showed.** With a new controller and hosts of 0.3.0, either daemon died as the source said go. With a controller
of 0.3.0 and new hosts, the source's daemon died after the last pages. The move had no outcome until that daemon returned.

**Cause.** A new controller waits for a [pledge](pledges.md), which an old host never gives. An old controller waits for
`dropped`, which a new destination with a filled copy does not say.

**Why it is open.** It was found too late to change the handoff's rules, which change only with the model. Untried: decide
as 0.3.0 does if the arbiter is old, though that outcome can prove false; keep a filled copy only under a new controller.

**Test.** `a_source_that_knows_no_pledges_gives_an_outcome_while_its_destination_is_silent`, marked, in
`core/handoff/tests/released.rs`. The case of the old controller has none.
