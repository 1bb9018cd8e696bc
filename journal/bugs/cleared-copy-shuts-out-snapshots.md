# A cleared copy shut out snapshots

**Found by** the tester of leads, a model. A copy that had once looked nearly done kept snapshots and checksums waiting until its
final pause, however far off that had become.

**Cause.** The source took the captures' lock with the clearance, and kept it through any number of rounds.

**Fix.** It lets go after 1 s. If a capture runs when the copy is ready, it waits for that one, and then keeps the lock for twice
as long, so captures cannot starve a move.

**Test.** `a_cleared_copy_that_is_far_from_its_end_again_keeps_no_checksum_waiting`.
