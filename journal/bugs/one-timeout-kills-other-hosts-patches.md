# One patch's timeout cut off another host's patch

**Found by.** The tester of the fixes to reboots and VMs, a model, before the fix that caused it was released.

**How it showed.** The patch that overran had started ssh's shared connection, and that was killed with it.

**Cause.** The command kept every orphan in its tree.

**Fix.** Orphans are found by the command's variables instead, which a daemon that detaches for good does not have.

**Test.** `cluster::runners::a_patch_that_overruns_leaves_a_daemon_that_has_cut_all_ties`.
