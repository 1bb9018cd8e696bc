# A restart froze a guest on a host of 0.4.0

The tester of upgrades, a model, found this. It stood still for 3 s under a limit of 300 ms.

**Cause.** The old source skipped the shutdown, and obeyed the lifted limit.

**Fix.** Only a source of 0.5.1 gets that resort. The blocker says so.

**Test.** `an_old_source_gets_no_lifted_limit_for_a_restart`.

**Cost.** Sources of 0.5.0 lose the resort too, since they can freeze a guest that is resumed.
