# Ctrl-Z on a runner let a patch outlive its timeout

**Found by** the tester of patch nights, a model, as a lead. The test confirmed it.

**How it showed.** The host failed by the controller's clock, while its patch went on toward a reboot.

**Cause.** Ctrl-Z stopped the runner, which keeps the timers. A patch has a process group of its own, and ran on.

**Fix.** A runner with a command catches SIGTSTP, and says why it goes on. Stopping the patches with it was rejected: it
would not reach what runs behind `ssh`.

**Test.** `cluster::runners::a_patch_is_ended_in_time_after_ctrl_z`.

**Cost.** Such a runner cannot be sent to the background with Ctrl-Z. SIGSTOP cannot be caught, and is like its death.
