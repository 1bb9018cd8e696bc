# A reboot was logged as a daemon's restart

**Found by** a tester of patch nights, a model, on the real program. Its script was lost, so the case was staged again from its name.

**Cause.** A rebooted machine is recorded in two writes: first the machine, and then its daemon. The event compared the machines in the second, where they were the same already.

**Fix.** It compares with the host's holder, which changes only in the second write.

**Test.** `a_reboot_and_a_daemons_restart_are_each_logged_as_what_they_are`.

**Cost.** None known.
