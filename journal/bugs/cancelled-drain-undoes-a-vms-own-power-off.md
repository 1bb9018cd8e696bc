# A cancelled drain undid a VM's own power-off

The tester of patch nights, a model, found this. A VM ignored the button. Its owner later powered it off from inside, and it
booted again.

**Cause.** A move's shutdown stays armed for ten minutes, and nothing showed that.

**Fix.** The host cannot tell that power-off from late obedience, and a guest that a move has shut down must run again. So the VM
still boots. The guest now shows its pending shutdown, and `guest shutdown` replaces that by one that lasts.

**Test.** `a_vm_shows_that_it_would_boot_again_until_its_owner_shuts_it_down`.

**Cost.** A guest has a new key in the API, `shutdown`.
