# No event says who cancelled a move

**Found by** the tester of clients, a model.

**How it shows.** Begin a slow move with one token, and run `migration cancel` with bob's. The event `migration_aborted`, "it
was cancelled", names the first token, and `events --actor bob` is empty.

**Cause.** The event takes its actor from the move's order, and a cancel logs nothing of its own.

Open.
