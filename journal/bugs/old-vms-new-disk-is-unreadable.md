# A VM that 0.5.0 started refuses a new disk, unclearly (open)

**Found by** a model that tested the fixes to VMs, disks and restarts.

**How it showed.** After a whole upgrade, `--add-disk` on a VM with a network card said only "the definition is unreadable".

**Cause.** The fix for cards' addresses adds the key `slot`, which the old supervisor cannot read. A move replaces that supervisor.

**No fix was tried,** and there is no test.
