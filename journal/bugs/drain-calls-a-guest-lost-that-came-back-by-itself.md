# A drain called a guest lost that had come back by itself

**Found by.** The tester of the fixes to the handoff and holds, a model. 0.3.0 did not have it.

**How it showed.** A pledge saved the guest, and a controller recovered it. The drain listed it as lost, and exited with
1. The guest could also start on a host in `--avoid`.

**Cause.** The drain recorded the loss in the moment before the recovery.

**Fix.** A guest that is coming back keeps the drain from ending, and is a loss only if it is not back in time.
It starts on the host that saved it, cordoned or not, as it would have without the pledge, and the drain then moves it on its own terms. A host with
a last copy has not been called safe to reboot. If that host cannot take it, the guest goes to none that its source's drains avoid.

**Test.** `a_drain_does_not_list_a_returning_guest_as_lost` and `a_returning_guest_keeps_off_the_hosts_that_its_drain_avoids` in the simulator.
