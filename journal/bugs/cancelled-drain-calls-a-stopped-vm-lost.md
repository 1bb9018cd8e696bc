# A cancelled drain called a stopped VM lost

**Found by** the model that wrote [the fix that caused it](cancelled-drain-forgets-a-lost-vm.md). A drain was cancelled before a stopped VM was back from its host's reboot. It named the VM as lost for good.

**Cause.** A cancel records every VM that is missing, so that it hides none. Nothing told the doubts among them from the losses, or took one back.

**Fix.** While such a VM may return, a cancelled drain or rollout shows it as a blocker, and its last event does not count it. The write that records its return takes it out of the record.
It shows as lost once it is known to have run, or is deleted or recovered instead.

**Test.** `a_cancelled_drain_calls_no_vm_lost_that_comes_back_stopped` and `a_cancelled_drain_names_a_lost_vm_that_is_deleted_before_it_comes_back` in `control/controller/src/tests/losses.rs`.

**Cost.** The return of a stopped VM looks at each finished drain. The event of a cancel does not count a VM that turns out later to have run. The first test was seen to fail first.
