# A forced shutdown left a QEMU that hung at its start

**Found by** the tester of untried leads, a model.

**How it showed.** `shutdown --force` said "stopped", the QEMU lived on, and the next start failed.

**Cause.** Only the runner ended a QEMU that had not run, and it was waiting for that QEMU.

**Fix.** The control thread kills the QEMU of a stopped VM: at once while it starts, and otherwise after 5 s. A start or change also fails
if QEMU is silent for 30 s.

**Test.** `a_forced_shutdown_ends_a_qemu_that_hangs_as_it_starts`.

**Cost.** A start or change fails after 30 s of silence, even if that QEMU would have gone on.
