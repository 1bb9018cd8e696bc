# A move says `lost` beside a saved copy

**Found by** a model that read [the change for late seals](../late-seals.md).

**How it showed.** A source took a seal back, and its process and daemon died. The move read `lost`, and its destination then saved a copy.

**Cause.** A source that died with its mark open was proof that the guest never ran on the destination, and that closed the move. It is no proof that the destination has no copy.

**Fix.** A move that was cleared lands only once its destination has dropped or saved its copy, or is known to have none. The outcome does not wait.

**Test.** `a_move_whose_source_dies_after_a_lifted_seal_does_not_say_lost_beside_a_saved_copy`.

**Cost.** `landed` stays null while such a destination is silent.
