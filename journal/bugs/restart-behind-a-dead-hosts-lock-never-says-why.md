# A restart behind a dead host's lock never said why

**Found by** a tester, a model.

**How it showed.** A fenced host's locks on a shared image outlived it. Its VM stayed lost, and the `restart_waits` event that the
alert points to never came.

**Cause.** The 30 s before that event were counted from the end of the latest back-off, and each failed start began another.

**Fix.** They are counted from when the controller takes up the restart.

**Test.** `a_restart_whose_every_start_fails_says_why`, in the simulator.

**Left.** A failed start still doubles the back-off, so the VM may wait for up to 10 minutes after the locks have gone.

**Cost.** None known. Only the time of an event changed.
