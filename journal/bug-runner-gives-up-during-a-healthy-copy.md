# The runner gave up during a healthy copy

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** A destination's daemon restarted three times. The fourth copy went well, but the rollout read `blocked`
throughout, and its runner left.

**Cause.** Three failures make a guest a blocker, and it stayed one during its next try.

**Fix.** It is none once that try has lasted a second, so tries that fail at once do not interrupt `blocked`. After ten failures
no try counts, so that a command gives up in the end on a guest that always fails late.

**Test.** `a_guest_that_has_failed_is_no_blocker_while_its_next_copy_goes_well`.

**Cost.** A command may wait through up to ten failures before it gives up.
