# A VM whose vCPU had failed could be reset in silence

**Found by** a reader of the code, a model.

**How it showed.** Under KVM on an emulated AMD-V, a VM twice rebooted unasked around aborted moves. This bug fits that, but the case itself
has not been repeated.

**Cause.** QEMU sends no event for `internal-error`, and a stream that stops the guest hides that state until it is given up. The runner
then found `cont` refused, took the state for one from before a reset that it had made, and reset the VM.

**Fix.** It resets only a guest that has not run since its last reset. Any other is stopped under a `panic` hold, as it is when no stream
hides the error.

**Test.** `a_vcpu_that_failed_behind_a_stream_stops_its_vm_and_is_not_reset`, with a stand-in for QEMU's monitor.

**Cost.** Such a VM stays stopped under its `panic` hold until an operator acts.
