# A reboot waited for ever for a pinned VM that was off

**Found by** a tester, which is a model. The console said that the VM was being moved, and would be lost.

**Cause.** Only VMs that a rollout had locked were left out of the wait.

**Fix.** Once a shutdown has begun, the host refuses to start its pinned guests, and does not wait for the VMs among them that are durably off. It is not fenced for that silence.

**Test.** None in the project: the simulator has no VM that systemd could wait for.

**Cost.** None.
