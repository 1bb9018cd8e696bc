# A runner dropped a patch's success in an outage

**Found by** the tester of patch nights, a model, before 0.4.0 was released.

**How it showed.** The controller was down for longer than `--patch-timeout`, just after a patch had succeeded. The
healthy host then failed, and the rollout halted.

**Cause.** The runner repeated its report only for the patch's timeout, though it sits out an hour for every other call.

**Fix.** It repeats the report for as long as it sits out an outage.

**Test.** `cluster::runners::a_runner_reports_a_patch_after_an_outage_longer_than_the_patch_timeout`.

**Cost.** After one interrupt in an outage, the runner waits longer for its last reports. A second interrupt ends it.
