# A patch outlived its timeout, and rebooted a host that had guests again

**Found by.** The tester of patch nights, a model.

**How it showed.** A script wrapped a step in `timeout`. After `--patch-timeout` the step lived on, and reached its
reboot later.

**Cause.** Only the command's process group was killed. `timeout`, `setsid` and `set -m` make their own.

**Fix.** The runner stops the command, and kills its tree, its group, and every process that still has its two variables.
No local process can end what runs behind `ssh` or `sudo`.

**Tried first.** Each command was made a subreaper. That [hung](patch-hangs-on-an-adopted-zombie.md) some patches, and
[ended](one-timeout-kills-other-hosts-patches.md) a connection that others shared.

**Test.** `cluster::runners::a_patch_that_overruns_is_ended_with_all_that_it_started`.
