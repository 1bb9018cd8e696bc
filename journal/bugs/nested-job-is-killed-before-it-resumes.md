# A nested job is killed before it ends its hold

**Found by** the tester of clients, a model.

**How it shows.** Hold two guests together: `guest pause a --ttl forever -- stillpoint guest pause b --ttl forever -- sh -c
'trap "" INT TERM; sleep 60'`. Send the process group SIGINT twice, 2 s apart. It says "the hold has ended", and b stays
paused for good. SIGQUIT leaves a single job's hold likewise.

**Cause.** At the second signal, or after the grace, `Job::end` in `cli/stillpoint/src/client/guest/hold/job.rs` kills every
descendant. The inner CLI waits for the same moment to resume. SIGQUIT is not caught.

Open.
