# Dry runs missed a host that keeps a last copy

**Found by** the tester of patch nights, a model, before 0.4.0 was released.

**How it showed.** Both kinds of dry run exited with 0 for the keeper of a lost guest's copy. The real rollout gave it
turn after turn, and was blocked.

**Cause.** Only the judgement of safety asked for last copies.

**Fix.** Dry runs list them, and a rollout gives their keeper no turn.

**Test.** `cluster::recovery::last_copies::a_dry_run_names_a_last_copy_that_would_block_the_real_one`.

**Cost.** None.
