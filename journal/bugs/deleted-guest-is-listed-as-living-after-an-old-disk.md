# Deleted guests were listed as living after an old disk

**Found by** the tester of histories, a model, on 0.3.0.

**How it showed.** Guests were moved and deleted. With a ledger disk from before the move, the first lists showed them alive,
and their names were refused.

**Cause.** The deletion was only a dispute until the old host's absence was trusted, which is after the gathering.

**Fix.** A deletion on one host, and absence on the recorded one, settle it during the gathering too.

**Test.** The controller's `a_deletion_after_a_forgotten_move_counts_before_the_gathering_ends`.
