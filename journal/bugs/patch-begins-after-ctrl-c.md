# A patch began after Ctrl-C

**Found by.** The second tester of leads, a model.

**How it showed.** The controller died between `ready` and `begin`. The operator pressed Ctrl-C, and 7 s later the
runner rebooted the host.

**Cause.** The loop that repeats `begin` never saw the stop.

**Fix.** It stops repeating, and says that the host may have been handed out. If a try succeeds after the stop, the host
is reported as failed and unpatched.

**Test.** `cluster::runners::no_patch_begins_after_the_runner_is_stopped`.
