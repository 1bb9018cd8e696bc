# A job that outlived its program left its hold

**Found** by the tester of upgrades, a model. After a package upgrade, a job whose resume found no server could start no
process to go on with it.

**Cause.** It ran its own path, which no longer named a file.

**Fix.** It runs `/proc/self/exe`.

**Test.** `a_job_whose_program_is_replaced_still_leaves_a_process_to_end_its_hold` in
`testing/system/cluster/abandoned_clients.rs`.

**Cost.** None known. Only the path changed.
