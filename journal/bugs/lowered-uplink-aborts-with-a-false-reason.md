# A copy whose rate was lowered advised a deadline that would not do

**Found by** the tester of the latest fixes, a model.

**How it showed.** An uplink or link was lowered to 2 Mb/s during a move. That aborted, saying that the path carried 24 MiB/s and
that 4 s would do. It needed over 260 s.

**Cause.** The copy gave up because of the new limit, but reported the rate that it had measured before.

**Fix.** The reason and the advice use the lower of the two.

**Test.** The transfer crate's `the_advised_deadline_does_for_a_rate_that_was_lowered_meanwhile`.

**Cost.** None.
