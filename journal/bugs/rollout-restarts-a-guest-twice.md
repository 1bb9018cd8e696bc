# A rollout restarted a guest twice

The second tester of patch nights, a model, found this. The guest was rebooted at each of its two moves.

**Cause.** Only restarts whose moves aborted were remembered.

**Fix.** Those that commit are too.

**Test.** `a_guest_that_a_restart_has_moved_gets_no_second_one_on_its_next_host`.

**Cost.** Such a guest blocks its second host.
