# The pause resort never paused

The second tester of patch nights, a model, found this. With 3.5 s of memory and a deadline of 10 s, every try aborted.

**Cause.** The copy began rounds that outlasted the last moment for the final pause. The second round, and the one after the clearance, were not judged at all.

**Fix.** Before each round, a rest that fits the limit goes to the final pause if the time left is less than twice what it needs.
A VM's passes follow the same rule. Pausing at once would be simpler, but would stop for longer a guest whose rounds shrink.

**Test.** `a_rest_that_fits_the_limit_is_not_lost_to_a_round_that_outlasts_the_deadline`. The rule for VMs has no test of its own.

**Cost.** The first round is always live, so the deadline must allow two.
