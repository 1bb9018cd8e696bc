# Under hidepid, a host with another user's QEMU was safe to reboot

**Cause.** A process that could not be read counted as one that had ended.

**Fix.** A daemon that cannot read init says that it cannot look, which keeps its host from being called safe.

**Test.** `a_proc_that_hides_other_users_processes_proves_nothing`, on a made-up `/proc`.
