# A stopped VM blocked its drain after its host was fenced, for a wrong reason

**Found by** a tester, a model, as a lead. A host rebooted in a drain, its stopped VM waited for room, and the host was then fenced. The blocker still said that the VM comes back, and the manual said to make room.

**Cause.** No controller puts a VM back while its host is off, so room does not help.

**Tried, and undone.** Counting the VM as lost once its host is fenced. The tester of that fix, a model, showed in `fence-ends-a-drain-with-a-false-loss` that a power cycle then ends the drain with a loss, although the VM returns whole.

**Fix.** The wait is right, and stays. The blocker says that the host must be up, or the VM recovered.

**Test.** `a_drain_says_that_a_stopped_vm_waits_for_its_fenced_host` in `control/controller/src/tests/losses.rs`.

**Cost.** None. The tester's script showed the false loss, and the test in this form was not seen to fail first.
