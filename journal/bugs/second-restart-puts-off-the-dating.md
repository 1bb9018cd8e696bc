# A daemon's second restart let an old disk boot

**Found by** a tester of [the half tick](skipped-round-lets-an-old-disk-boot.md), a model.

**How it showed.** A daemon was restarted, a running VM's folder was copied, and the daemon was restarted again 200 s later. The copy booted, although it lacked 311 s of the run.

**Cause.** A new daemon's half tick passed for the tick that the VM owed in the first round. The next daemon's half tick changed nothing, and cancelled its first round too.

**Fix.** Only a whole tick pays for a round.

**Test.** `a_daemons_second_restart_puts_off_no_tick`, which was not run before the fix.

**Cost.** Such a restart can cost one more write of the note.
