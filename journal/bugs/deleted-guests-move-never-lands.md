# The move of a deleted guest never said where it landed

**Found by** the audit, on real processes, once a model had narrowed its excuses.

**How it showed.** A move aborted before it began: its destination lost power and its source's daemon restarted. The guest was deleted
before the source was questioned. `landed` stayed null for good.

**Cause.** Neither host had a trace, and the guest was not lost, so the move closed as unknown.

**Fix.** An aborted move whose guest was deleted on its source, at the same generation, lands there. Only the incarnation that recorded it says so.

**Test.** `a_move_that_never_began_lands_on_its_source_though_its_guest_is_deleted_there`.

## With a lost ledger

**Found by** repeating the audit's storm, in one run of about 35.

**How it showed.** The ledger was lost after the destination had been prepared, and before the source was told. The guest was deleted through its host. The
destination reported its abort, and `landed` stayed null for good.

**Cause.** A rebuilt record cannot trust the ledger's own view of where the guest was deleted, and the source said only that it had no trace.

**Fix.** The source answers `kept` if it has deleted the guest at the attempt's generation. The living guest would have given that answer, so it is only a late word. The model has it too.

**Limit.** If the source has lost its disk as well, or runs 0.3.0, nobody knows, and `landed` stays null.

**Test.** `a_move_that_never_began_lands_on_its_source_although_the_ledger_has_lost_it`.
