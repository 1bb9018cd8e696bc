# A stopped VM failed a rollout

The second tester of patch nights, a model, found this. The VM was back, stopped, just after its host's reboot. Yet the rollout said that it was lost.

**Cause.** A stopped VM returns by way of `lost`, and the ledger did not know that it was off.

**Fix.** The controller that puts it back first notes that it was off. The write that records its return then adds no loss to running drains,
and removes one that they have of that life. Until then [it is a doubt](drain-ends-before-its-stopped-vm-is-back.md).

**Test.** `a_vm_that_returns_stopped_is_no_loss_of_a_drain_but_one_that_ran_is`.

**Cost.** One more write.
