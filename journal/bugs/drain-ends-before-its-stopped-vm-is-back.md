# A drain ended before its stopped VM was back, and named it as lost

**Found by** the model that wrote [the first fix](stopped-vm-fails-a-rollout.md).

**How it showed.** A drained host rebooted, and no other had room for its stopped VM. After 5 s the drain ended with that VM as lost. Later it came back whole.

**Cause.** A timer stood in for knowing whether the VM had been off.

**Fix.** The controller that would put the VM back writes down whether it may. Until it says no, the VM is a blocker and no loss.

**Test.** `a_drain_waits_for_a_stopped_vm_that_has_no_place_to_return_to`.

**Cost.** A stopped VM that cannot come back blocks the drain until it can, or is recovered or deleted. So does one of which too few hosts can tell whether it was off.
A controller of 0.5.0 writes no verdict, so a VM that it looks after is named only once its host's record has stood for 2 minutes.
