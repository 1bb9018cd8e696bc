# One stall made a drain restart an idle VM

The tester of VMs, a model, found this. The destination's QEMU hung for a second, and the next try rebooted the VM.

**Cause.** Any reason with the words "blackout limit" passed for a guest that writes too fast.

**Fix.** The source names a typed cause. See [last resorts](../typed-last-resorts.md). A first version ignored single overruns
even under a raised limit, and needed five tries where a simulated drain allows three.

**Test.** `a_destination_that_stalls_gets_no_guest_restarted`.

**Cost.** A guest whose final pause always overruns needs two more tries.
