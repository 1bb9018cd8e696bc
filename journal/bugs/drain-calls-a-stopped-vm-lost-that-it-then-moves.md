# A drain called a stopped VM lost, and then moved it

**Found by** a tester of patch nights, a model, on the real program. Its script was lost, so the case was staged again from its name.

**Cause.** A [timer](drain-ends-before-its-stopped-vm-is-back.md) named the VM before it was back, and `drain watch` kept every loss that it had once seen.
With the timer gone, three ways were left. A VM that was known to be stopped was named if its host fell silent. One that was named while its host was off
was not waited for when the host came back. And the command failed although the drain had taken the loss back.

**Fix.** The verdict that a VM may return holds until its host is retired. A named VM is a blocker again once its host is up. The command goes by the finished drain, and says that the VM is back.

A twin, by reading: the verdict was also written for a VM that was only missing. That write made a record from an old disk pass for its host's word. It now waits until the loss is certain.

**Test.** `a_vm_that_was_stopped_is_not_named_because_its_host_falls_silent`, `a_drain_waits_for_a_vm_that_it_has_named_once_its_host_is_back` and
`a_loss_fails_the_command_unless_the_drain_has_taken_it_back`.

**Cost.** Each lost VM on a host that is up costs one write, also when no drain runs. A drain waits for the silent host of a stopped VM.
