# A booting host was cut again

**Found by** the tester of leads, a model, on 0.5.0.

**How it showed.** A fenced host was switched on, and the controller restarted while it booted. It lost its power again.

**Cause.** In a new era, "on" ends a fence. The host then looked as if it had hung for long.

**Fix.** A host that has been found off is spared until it is back.

**Cost.** One that hangs in its boot waits for an operator.

**Test.** `a_fenced_host_that_is_booting_is_not_cut_after_an_election`, in the simulator.
