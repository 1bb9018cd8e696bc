# A reboot during a move ruined a UEFI VM's variables

**Found by** the tester of VMs, a model.

**How it showed.** A Linux guest rebooted while it moved. Its next boot hung in the firmware.

**Cause.** The firmware stores variables at each boot, and [the move erased them](move-loses-uefi-variables.md), which left a gap in its
store.

**Fix.** That of the other bug.

**Test.** `a_variable_that_is_stored_after_the_first_pass_of_a_move_is_kept`.

**Cost.** That of the other bug.
