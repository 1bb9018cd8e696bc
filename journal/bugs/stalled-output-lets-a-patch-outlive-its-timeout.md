# A paused reader of the runner's output let a patch outlive its timeout

**Found by** the tester of patch nights, a model, before 0.4.0 was released.

**How it showed.** The output went to a pipe that nobody read. A host failed by the controller's clock, was uncordoned
and got a guest, while its patch went on toward a reboot.

**Cause.** The runner wrote with blocking calls, on the task that keeps the patches' timers.

**Fix.** A thread of its own writes the runner's lines and its bar. A patch is killed before anything is said about it.

**Test.** `cluster::runners::a_patch_is_ended_in_time_while_nobody_reads_the_runners_output`.

**Cost.** Lines that nobody reads queue in memory, a few for each host.
