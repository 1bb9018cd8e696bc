# A daemon called hidden guests lost, and its host safe

**Found by.** The tester of system interfaces, a model.

**How it showed.** Under `hidepid`, a daemon was restarted without the capability that it had had. Its running guests
were `lost`, and `drain` exited with 0.

**Cause.** That of [the blind wait](shutdown-hook-blind-under-hidepid.md).

**Fix.** The same scan now fails, so the daemon refuses to start and says why.

**Test.** `setup::shutdowns::a_daemon_does_not_start_while_proc_hides_a_guest`.
