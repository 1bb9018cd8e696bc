# A VM whose QEMU hung was shown as executing

**Found by** the tester who checks the record of requests, a model.

**How it showed.** While QEMU was stopped by a signal, `executing` stayed true and `steps` grew.

**Cause.** The supervisor asked a running QEMU nothing, and counted time.

**Fix.** Outside a stream it asks for QEMU's status every second. After 3 s without an answer `executing` is false, and that time is not counted.
A tester of fixes, a model, found that a pause's question about the disks hid the hang if it came first. That question is timed too, and so is the first of a move, which another tester found.

**Test.** In `cluster::vms::faults`, `a_vm_whose_qemu_hangs_is_not_shown_as_executing`, `a_refused_pause_hides_no_hang` and `an_aborted_move_hides_no_hang`.

**Cost.** One call to the monitor a second for each running VM. A QEMU whose monitor alone hangs is shown as not executing too.

**What stays.** If the hang meets a reboot, or the stop of a VM with no writable disk, `steps` gains its whole time. That count also witnesses a step under a hold, so it is not cut there.
No test has these. [A hang that begins during a stream](hang-in-a-copy-is-shown-executing.md) was fixed later.
