# A VM whose QEMU hung was shown as executing

**Found by** the tester who checks the record of requests, a model.

**How it showed.** While QEMU was stopped by a signal, `executing` stayed true and `steps` grew.

**Cause.** The supervisor asked a running QEMU nothing, and counted time.

**Fix.** Outside a stream it asks for QEMU's status every second. After 3 s without an answer `executing` is false, and that time is not counted.
A tester of fixes, a model, found that a pause's question about the disks hid the hang if it came first. That question is timed too, and so is the first of a move, which another tester found.

**Test.** In `cluster::vms::faults`, `a_vm_whose_qemu_hangs_is_not_shown_as_executing`, `a_refused_pause_hides_no_hang` and `an_aborted_move_hides_no_hang`.

**Cost.** One call to the monitor a second for each running VM. A QEMU whose monitor alone hangs is shown as not executing too.

**Twins.** Hangs that [begin during a stream](hang-in-a-copy-is-shown-executing.md) or [meet a stop](hang-in-a-stop-is-counted-in-steps.md) were fixed later.
Last came those that met any other question for the status, which is now always timed: `a_hang_just_after_a_stop_is_not_counted_in_steps` and `a_hang_that_meets_a_question_for_a_sign_of_life_is_not_counted_in_steps`.
