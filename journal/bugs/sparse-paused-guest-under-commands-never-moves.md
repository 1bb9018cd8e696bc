# A nearly empty guest under many commands could not move far

**Found by.** The tester of the core, a model.

**How it showed.** A paused guest got 1,100 commands a second, 200 ms from its destination. Its move aborted over a rest
of three pages.

**Cause.** Later rounds carried only receipts, which counted as the rest but not as sent, so the path was taken for one
page a second.

**Fix.** They count on both sides.

**Test.** `limits::a_nearly_empty_guest_whose_state_keeps_growing_moves` in `engine/transfer`.
