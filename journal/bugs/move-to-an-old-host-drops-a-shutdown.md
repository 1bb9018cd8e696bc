# A move to a host of 0.4.0 dropped a shutdown

The tester of upgrades, a model, found this. A VM ran on for good after a forced shutdown had been acknowledged.

**Cause.** That release skips the part of the run state which it does not know.

**Fix.** The plan names the destination's release. The source looks for a pending shutdown before the copy and again after the
seal, and aborts. A source of 0.5.0 keeps the bug.

**Test.** `no_move_takes_a_shutdown_to_a_host_that_would_drop_it`.

**Cost.** One more call in the final pause, towards an old host or under an old controller. Under the latter, no guest moves with
a pending shutdown.
