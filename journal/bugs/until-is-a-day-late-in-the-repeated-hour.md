# `--until` was a day late in the repeated hour

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** At 01:10 after the clocks had gone back, `--until 01:45` gave a window of 1,475 minutes instead of 35.

**Cause.** Only the earlier of an ambiguous time's two instants was tried before tomorrow.

**Fix.** The later one is tried too.

**Test.** `a_time_in_the_hour_that_is_repeated_comes_twice`, in the API's crate.

**Cost.** None.
