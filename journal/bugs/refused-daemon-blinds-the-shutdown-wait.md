# A refused daemon blinded the shutdown's wait

**Found by.** The tester of the fixes to reboots and VMs, a model.

**How it showed.** After a rename, a daemon was refused its data folder. The shutdown then went on over the old name's
guests.

**Cause.** The wait looked for one name: that of the config in 0.3.0, and then that of the last daemon to try a start.

**Fix.** A daemon adds its name to those of this boot, and only once it has its folder.

**Test.** `setup::shutdowns::a_shutdown_waits_although_a_daemon_of_another_name_was_refused`.
