# A host that a new rollout had patched stayed out of service

**Found by** a tester, which is a model. The exit code was 0, and the old failure's cordon went on holding up its rack.

**Cause.** A turn ended only its own cordon.

**Fix.** It also ends those of failures in rollouts that have ended. It takes over their baseline, so what the first patch broke must be mended.

**Test.** `a_host_that_has_failed_is_patched_and_returned_by_a_new_rollout`.

**Cost.** None.
