# One cut path failed a host that had been patched

**Found by.** The tester of patch nights, a model.

**How it showed.** A runner said ok before the daemon was back. The host returned and took guests, but one controller of three could
not reach it. After `--patch-timeout` it failed with "its daemon did not come back", which halted the rollout.

**Cause.** Only the controller that tends the rollout asked the daemon.

**Fix.** The controller that the host reports to asks too. Whichever hears first ends the turn.

**Test.** `scripts::drains::cut_paths::a_patched_host_that_one_controller_cannot_reach_is_done`, in the simulator.

**Cost.** Up to five more calls a second to a host that is up and still has a reboot due.
