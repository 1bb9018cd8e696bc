# A stopped VM blocked its drain after its host was fenced

**Found by** a tester, a model, as a lead. A host rebooted in a drain, its stopped VM waited for room, and the host was then fenced. The blocker still said that the VM comes back, and the manual said to make room.

**Cause.** The [verdict that a VM may return](drain-calls-a-stopped-vm-lost-that-it-then-moves.md) held until its host was retired. But no controller puts a VM back while its host is off.

**Fix.** The verdict does not count while the host is fenced. The VM is then lost, as any other of that host is. A drain that still runs takes that back if the VM returns.

**Test.** `a_drain_does_not_wait_for_a_stopped_vm_whose_host_is_fenced` in `control/controller/src/tests/losses.rs`. It was not staged on the real program.

**Cost.** None. The test was seen to fail first.
