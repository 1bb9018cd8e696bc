# A restart and one crash left a move with no outcome

**Found by** the tester of this round's fixes, a model. Release 0.3.0 aborts within seconds.

**How it showed.** The source's daemon died after the last pages, and the controller, with its embedded ledger, was
restarted a second later. The guest ran on, but the move had no outcome until that daemon returned.

**Cause.** Each start of that ledger is a new incarnation, which [appointed no arbiter](../pledges.md) for an older attempt.
And the destination kept its filled copy at `open`, which decides nothing.

**Fix.** Any incarnation may appoint a destination that has just answered it from `open`. That has never said ready, so no source
can have pledged. The destination also [drops the pages of a dead daemon](dead-source-keeps-the-destination-from-draining.md).

**What stays.** After ready, a restart and a silent host [still make the outcome wait](../limit-late-outcomes.md).

**Test.** `a_move_has_an_outcome_though_the_sources_daemon_is_down_and_the_controller_restarts`, and one with the source cut off.
The model no longer excuses a restart before ready.
