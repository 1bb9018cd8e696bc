# A failed start outdates a local folder (open)

**Found by** a model that tested the fixes to VMs, disks and restarts.

**How it showed.** A stopped VM's folder was copied, work ruined the image, and the start failed. The copy was put back, and then neither started nor moved.

**Cause.** The fix that dates local folders counts a run before the start is tried.

**No fix was tried.** The count could go into the host's notes only once the VM is on. The fix that caused it stays, since a stale disk that boots is worse.

**Test.** `a_start_that_fails_is_no_run`, expected to fail.
