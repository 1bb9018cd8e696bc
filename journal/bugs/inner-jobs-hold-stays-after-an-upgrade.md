# An inner job's hold stayed after an upgrade

**Found** by the tester of tools, a model. The program was replaced under `guest pause a -- SCRIPT`, whose script then began a job for `b`. Told to end, the outer job killed the inner, and `b` stayed paused.

**Cause.** It knew an inner job by the link `/proc/PID/exe`, and its own now ended in " (deleted)".

**Fix.** It compares the paths without that.

**Test.** `a_job_whose_program_is_replaced_still_spares_a_job_within_it` in `testing/system/cluster/abandoned_clients.rs`.

**Cost.** None known. Only a comparison changed.
