# A rebalance forgot a silent host when its controller restarted

The second tester of patch nights, a model, found this. The rebalance exited with 0, with 8 of 9 moves unmade.

**Cause.** It waited only for hosts that this controller's own plans had counted on.

**Fix.** It waits for every host of its order that is silent, and neither cordoned nor retired.

**Test.** `the_next_controller_waits_for_a_silent_host_too`.

**Cost.** A host that was silent before the rebalance began now costs 30 s and an exit code of 1 too.
