# Two hung hosts that swapped guests waited for the deadline

**Found by** the tester of the fixes to fencing, a model. It came of [a fix](cleared-move-lands-on-a-host-that-is-being-cut.md).

**How it showed.** Each was copying a guest to the other when both hung. Neither was cut until the moves had expired.

**Cause.** A cut waited for the source of every move to its host, also of one that could no longer land.

**Fix.** A silent source does not count if the ledger has its move whole, called off and never cleared. Two hosts that both hang in their final pauses still wait for each other.

**Test.** `a_silent_source_whose_move_was_never_cleared_spares_no_destination`, in the simulator.

**Cost.** None known. It only ends a wait.
