# An old repeat acts after a stay on a host of 0.5.0 (open)

**Found by** a model that tested the fixes to VMs, disks and restarts.

**How it showed.** After a restart and a visit to such a host, 8 of 40 repeated reboots acted again.

**Cause.** That release drops the guest's record of the ids that its earlier process served.

**No fix was tried,** and there is no test.
