# A runner never took a ready host again

**Found by.** The testers of patch nights and of clients, both models.

**How it showed.** After an outage longer than `--patch-timeout`, the host stayed `ready` and the runner waited for
ever.

**Cause.** `begin` was repeated only for the patch's timeout, and after any error the host stayed among those that the
runner had taken.

**Fix.** It is repeated for as long as any other call, and an error that remains ends the run.

**Test.** `cluster::runners::a_runner_takes_a_ready_host_after_an_outage_longer_than_the_patch_timeout`.
