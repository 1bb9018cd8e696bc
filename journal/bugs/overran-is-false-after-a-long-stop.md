# `overran` was false after a long stop

**Found by** the tester of the core, a model. The source's daemon hung in the final pause and was restarted. The guest stood still
for 1 s, and the move said `overran: false`.

**Cause.** Only the daemon that began a move had figures, and the flag's default was false.

**Fix.** The source notes `may_have_overrun` beside its mark before each final pause, and clears it once that has ended in time.
Any daemon reports it. A cleared move whose source has no trace counts too. Like `blackout_ms`, the flag is now an upper bound,
and false is a promise.

**Test.** `a_stop_whose_end_no_daemon_saw_counts_as_an_overrun`.

**Cost.** It can be true of a short stop. Null would say more, but nodes and clients of 0.3.0 cannot read it.
