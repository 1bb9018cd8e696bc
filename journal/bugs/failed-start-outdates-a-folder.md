# A failed start outdated a local folder

**Found by** a model that tested the fixes to VMs, disks and restarts.

**How it showed.** A stopped VM's folder was copied, work ruined the image, and the start failed. The copy was put back, and then neither started nor moved.

**Cause.** The fix that [dates local folders](../dating-local-disks.md) counted a run before the start was tried.

**Fix.** The folder still gets its tick first, but the host counts it only once the VM has booted, or its process is gone. The host's notes keep the open tick for the next daemon.
A tick that never counted is not given again, or the ruined folder would pass for the later run's.

**Tests.** `a_start_that_fails_is_no_run`, `a_start_is_a_run_although_no_daemon_sees_it_boot` and `a_tick_that_never_counted_is_not_given_again`.

**Cost.** The host's notes have a new field, `boot_ticks`.
