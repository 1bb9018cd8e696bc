# A run during a move did not date the folder

**Found by** the tester of records, a model.

**How it showed.** A VM rebooted during a move that then aborted. Its folder was put back to a time before that, and the older disk booted.

**Cause.** No [tick](../dating-local-disks.md) was written during a move, on the grounds that the move ends the stay. One that aborts does not, and one of a large disk takes hours.

**Fix.** A source ticks as at any other time. Its blackout waits for no step in its folder.

**Tests.** `a_reboot_during_a_move_that_aborts_dates_the_folder` and `a_move_that_takes_long_puts_off_no_tick`.

The tester of VMs, a model, showed the same for a start and a shutdown during the copy, in the script `start-during-a-move-is-not-dated`.

**Cost.** A source writes its note during a move too. Not timed.
