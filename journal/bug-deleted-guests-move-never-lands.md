# The move of a deleted guest never said where it landed

**Found by** the audit, on real processes, once a model had narrowed its excuses.

**How it showed.** A move aborted before it began: its destination lost power and its source's daemon restarted. The guest was deleted
before the source was questioned. `landed` stayed null for good.

**Cause.** Neither host had a trace, and the guest was not lost, so the move closed as unknown.

**Fix.** An aborted move whose guest was deleted on its source, at the same generation, lands there. Only the incarnation that recorded it says so.

**Test.** `a_move_that_never_began_lands_on_its_source_though_its_guest_is_deleted_there`.
