# The runner gave up during a healthy copy

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** A destination's daemon restarted three times. The fourth copy went well, but the rollout read `blocked`
throughout, and its runner left.

**Cause.** Three failures make a guest a blocker, and it stayed one during its next try.

**Fix.** It is none once that try has lasted a second, if a host or link was at fault in the last, or its destination has
restarted. Otherwise the try must last twice as long as the last one did. After ten failures no try counts, so that a command
gives up in the end.

**What failed.** At first every try counted after a second. Six guests that could never reach their blackout limit then kept a
drain `running` for over two minutes.

**Test.** `a_guest_that_has_failed_is_no_blocker_while_its_next_copy_goes_well`.

**Cost.** A command may wait through up to ten failures before it gives up.
