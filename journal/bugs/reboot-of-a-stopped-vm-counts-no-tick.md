# A reboot booted a stopped VM without dating its folder

**Found by** a model that tested the fixes to VMs, disks and restarts.

**How it showed.** A folder from before that run later booted as current. The VM had written 72, and read back 13.

**Cause.** Only `start` counted as the beginning of a run.

**Fix.** Each command that boots a VM that is off counts. Such a reboot waits for a sync, as a start does.

**Test.** `a_reboot_that_boots_a_stopped_vm_dates_its_folder`, which was not run without the fix.

**Cost.** That sync, for at most 3 s.
