# A restart and one crash leave a move with no outcome (open)

**Found by** the tester of this round's fixes, a model. Release 0.3.0 aborts within seconds.

**How it showed.** The source's daemon died after the last pages, and the controller, with its embedded ledger, was
restarted a second later. The guest ran on, but the move had no outcome until that daemon returned.

**Cause.** Each start of that ledger is a new incarnation, which [appoints no arbiter](pledges.md) for an older attempt.
And the destination keeps its filled copy at `open`, which decides nothing.

**Why it is open.** It was found too late to change the handoff's rules, which change only with the model. Untried: let
any incarnation appoint a destination at `open`, whose source cannot have pledged.

**Test.** `a_move_has_an_outcome_though_the_sources_daemon_is_down_and_the_controller_restarts`, a marked script of the simulator.
