# A VM's own power-off is undone if its daemon was down

**Found by** the tester of earlier leads, a model.

**How it showed.** A VM with `restart: on-failure` powered off while its daemon was dead. The host then rebooted, and so did the VM.

**Cause.** Only the daemon wrote stops down.

**Fix.** The supervisor syncs a halt or sleep to `GUEST.halt` in the data folder, if it has no daemon or none has looked for 0.5 s. The host
adds that note to its answer in a recovery. A thread of its own writes it, since the folder may hang.

**Test.** `a_vm_that_powers_off_while_its_daemon_is_down_stays_off_after_a_power_cut`.

**Cost.** None on any call. A VM that is restarted elsewhere while that disk is away still boots. Nobody can tell it from one that was
running, so the only cure is to hold every VM of a fenced host.
