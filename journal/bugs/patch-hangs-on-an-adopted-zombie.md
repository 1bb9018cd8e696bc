# A patch hung on a zombie that it had adopted

**Found by.** The tester of the fixes to reboots and VMs, a model, before the fix that caused it was released.

**How it showed.** Under `timeout 1h ./patch`, a step waited for a process that had ended, and the rollout halted.

**Cause.** The command was a subreaper, and `timeout` reaps only its own child.

**Fix.** It is no subreaper.

**Test.** `cluster::runners::a_patch_does_not_inherit_the_orphans_of_its_steps`.
