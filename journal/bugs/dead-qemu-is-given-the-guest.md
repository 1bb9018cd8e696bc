# A destination whose QEMU had died was given the guest

**Found by** the tester who checks the record of requests, a model.

**How it showed.** The destination's QEMU was killed or stopped after it had loaded the VM, and before go. The move committed, the source ended its copy, and a paused VM was lost with no saved copy.

**Cause.** The supervisor marked `ran` without a word from QEMU. It learns of a death when the monitor closes, and the kernel frees a process's memory first. The fault table signals only the supervisor.
A sealed source marked `kept` in the same way.

**Fix.** Before either mark, the supervisor asks QEMU for its status. Without an answer in 0.5 s it makes no mark, and its daemon tries again. So the handoff's rules for a process that hangs or dies now cover its QEMU.
A source without a daemon takes the guest back once QEMU has answered.

**Test.** In `cluster::vms::faults`: `a_destination_whose_qemu_does_not_answer_is_not_given_the_guest`, `a_source_whose_qemu_does_not_answer_does_not_take_the_guest_back` and
`a_source_without_a_daemon_takes_the_guest_back_once_its_qemu_answers`. `a_blackout_lasts_until_the_destinations_qemu_runs` froze QEMU before the mark, which now aborts the move. It locks the disk instead.

**Cost.** One call to QEMU's monitor in each blackout. A source that 0.3.0 started does not ask.
