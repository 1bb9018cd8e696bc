# A patch outlived its timeout, and rebooted a host that had guests again

**Found by.** The tester of patch nights, a model.

**How it showed.** A script wrapped a step in `timeout`. After `--patch-timeout` the step lived on, and reached its
reboot later.

**Cause.** Only the command's process group was killed. `timeout`, `setsid` and `set -m` make their own.

**Fix.** Each command is made a subreaper, which outlasts `exec`, so nothing that it starts can leave its tree. The
runner stops it, kills the tree until no new process appears, and kills it last. Making the runner the subreaper would
have mixed the orphans of different hosts' commands. No local process can end what runs behind `ssh` or `sudo`.

**Test.** `cluster::runners::a_patch_that_overruns_is_ended_with_all_that_it_started`.
