# A VM that panicked after a failed restart booted itself

The tester of VMs, a model, found this. It had `restart: never`.

**Cause.** A move's shutdown started the guest after any halt.

**Fix.** A panic disarms it.

**Test.** `no_move_starts_a_guest_that_has_panicked`.

**Cost.** Such a VM stays off until somebody starts it.
