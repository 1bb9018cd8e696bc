# No event says who cancelled a move

**Found by** the tester of clients, a model.

**How it showed.** Begin a slow move with one token, and run `migration cancel` with bob's. The event `migration_aborted`, "it
was cancelled", names the first token, and `events --actor bob` is empty.

**Cause.** The event takes its actor from the move's order, and a cancel logs nothing of its own.

**Fix.** The write that calls the move off logs `migration_cancel_requested`, with the caller. The abort's own event still names
whoever ordered the move.

**Test.** `a_cancelled_move_names_who_cancelled_it`.

**Cost.** One more kind of event, in a write that was made already.
