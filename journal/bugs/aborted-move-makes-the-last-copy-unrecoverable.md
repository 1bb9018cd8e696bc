# An aborted move made the last copy unrecoverable

**Found by** the tester that checks a record of requests, a model.

**How it showed.** A source that was cut off after go kept its stopped copy. A later move aborted, the guest died, and the source saved. `guest recover` said that the guest had moved since.

**Cause.** Hosts counted every attempt that they remembered as a move.

**Fix.** One whose mark is `open`, `kept` or `dropped` proves only the move before it.

**Test.** `a_sources_saved_copy_is_recovered_though_a_later_move_has_aborted`.
