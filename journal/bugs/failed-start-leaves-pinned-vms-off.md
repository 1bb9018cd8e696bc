# A failed start left pinned VMs off in silence

**Found by** a tester, which is a model. Three replicas could not open their disks after their patches. All ended up off, and the runner exited with 0.

**Cause.** The host answered once the start was accepted, and the controller took any answer for a success.

**Fix.** The host waits for the boot. A guest that is off without its owner's shutdown, or held in doubt, is a blocker and an event. Its host counts as down until then, so the next replica stays up.

**Test.** `a_failed_start_is_named_and_keeps_the_next_replica_up`. The simulator's judge now sees it too: seed 148 failed on 0.6.0.

**Cost.** Each turn with pinned VMs lasts until QEMU has started. A daemon of 0.6.0 still answers at once.
