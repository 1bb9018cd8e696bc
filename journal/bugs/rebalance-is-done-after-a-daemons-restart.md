# A rebalance gave up at a daemon's restart, and exited with 0

The tester of patch nights, a model, found this. The hosts were left at 68% and 6%.

**Cause.** A guest was spent once it had been in one plan.

**Fix.** Moves are retried with a drain's waits, and a silent host gets 30 s. What is given up is listed in `given_up`, and the
command exits with 1.

**Test.** `a_rebalance_waits_for_a_host_that_is_briefly_silent` and `a_rebalance_says_what_it_has_given_up`.

**Cost.** A rebalance can take longer by those waits, and can exit with 1. It has a new key, `given_up`.
