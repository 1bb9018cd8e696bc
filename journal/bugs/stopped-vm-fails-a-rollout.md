# A stopped VM failed a rollout

The second tester of patch nights, a model, found this. The VM was back, stopped, just after its host's reboot. Yet the rollout said that it was lost.

**Cause.** A stopped VM returns by way of `lost`, and the ledger did not know that it was off.

**Fix.** The controller that puts it back first notes that it was off. The write that records its return then adds no loss to running drains,
and removes one that they have of that life. A VM that is missing on a host that is up is a doubt for its first 5 s, so that no drain ends on it meanwhile.

**Test.** `a_vm_that_returns_stopped_is_no_loss_of_a_drain_but_one_that_ran_is`.

**Cost.** One more write, and a lost VM is named 5 s later. A drain that ends before the VM is back still names it.
