# A controller that was frozen in short spells kept its work

Found in the trials for 0.3.0, by a model. A controller that ran for 20 ms in every 270 did not step aside, and held up
its hosts.

**Cause.** It timed only round trips. Those began when it woke, and ended before it was frozen again.

**Fix.** Beside other controllers it naps for 50 ms at a time, and notes how late it wakes. Each hold-up is weighted by
its share of the time, so one hiccup counts for little. The result is judged as a round trip is, against the others'.

**Test.** `sickness::work_leaves_a_controller_that_is_frozen_in_short_regular_spells` in the simulator.

**Cost.** Twenty more wake-ups a second, unless the controller is alone.
