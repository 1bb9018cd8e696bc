# A cancelled drain forgot a lost VM

**Found by** a tester of patch nights, a model, on the real program. Its script was lost, so the case was staged again from its name.

**Cause.** A lost VM is [a doubt](stopped-vm-fails-a-rollout.md) until it is known to have run. A drain waits for that, but a cancel ended it at once, and recorded only the certain losses.

**Fix.** The write that ends a drain or rollout names each of its VMs that is lost at that moment.

**Test.** `a_cancelled_drain_names_a_lost_vm_that_it_was_still_waiting_for`.

**Cost.** None, since [a later fix](cancelled-drain-calls-a-stopped-vm-lost.md). At first it also named a stopped VM that had yet to come back. The test was seen to fail first.
