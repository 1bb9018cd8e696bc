# The advised deadline did not do for a guest that writes

**Found by.** The tester of the core, a model.

**How it showed.** A move aborted with "a deadline of 12s would do", and aborted again with that.

**Cause.** The advice was 1.5 first rounds. A guest that spoils half of what is sent needs two, or more, and a tenth of
the deadline is kept for the outcome.

**Fix.** The advice grows with the measured dirty rate, to 3.5 first rounds. The advised `max_blackout` has a wider
margin too.

**Test.** `limits::the_advised_deadline_does_for_a_guest_that_writes` in `engine/transfer`.
