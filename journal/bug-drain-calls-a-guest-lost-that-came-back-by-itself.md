# A drain called a guest lost that had come back by itself

**Found by.** The tester of the fixes to the handoff and holds, a model. 0.3.0 did not have it.

**How it showed.** A pledge saved the guest, and a controller recovered it. The drain listed it as lost, and exited with
1. The guest could also start on a host in `--avoid`.

**Cause.** The drain recorded the loss in the moment before the recovery.

**Fix.** A guest that is coming back keeps the drain from ending, and is a loss only if it is not back in time.
`--avoid` is still open: keeping it would leave the guest down where only such a host has room. The right fix is to
start it on the cordoned host that saved it, which hosts refuse.

**Test.** `a_drain_does_not_list_such_a_guest_as_lost` in the simulator.
`such_a_guest_keeps_off_the_hosts_that_its_drain_avoids` is expected to fail.
