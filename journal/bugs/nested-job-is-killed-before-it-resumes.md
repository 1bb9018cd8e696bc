# A nested job is killed before it ends its hold

**Found by** the tester of clients, a model.

**How it shows.** Hold two guests together: `guest pause a --ttl forever -- stillpoint guest pause b --ttl forever -- sh -c
'trap "" INT TERM; sleep 60'`. Send the process group SIGINT twice, 2 s apart. It says "the hold has ended", and b stays
paused for good. SIGQUIT leaves a single job's hold likewise.

**Cause.** At the second signal, or after the grace, `Job::end` in `cli/stillpoint/src/client/guest/hold/job.rs` kills every
descendant. The inner CLI waits for the same moment to resume. SIGQUIT is not caught.

**Fix.** The kill spares this program's own jobs and withdrawals, and waits up to 3 s for them. SIGQUIT interrupts as SIGTERM
does.

**Test.** `nested_jobs_that_are_told_to_quit_end_both_holds` in `testing/system/cluster/abandoned_clients.rs`.

**Cost.** An interrupted job can take 3 s longer to end.
