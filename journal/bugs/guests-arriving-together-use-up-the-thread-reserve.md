# Guests that arrived together used up the reserve of threads

**Found by.** The tester of stress, a model.

**How it showed.** Two guests of 64 vCPUs were created at once with 133 threads left. Both were taken, and the host
could not be drained.

**Cause.** Only threads that existed were counted, and not those of guests that were starting.

**Fix.** Those count too, as they do for memory.

**Test.** `setup::real_limits::guests_that_arrive_together_leave_the_host_its_reserve_of_threads`.
