# A job that calls a host loses its hold in a move

**Found by** the tester of clients, a model.

**How it shows.** Put only the guest's host in the config's `api`. Run `guest pause web --ttl 4s -- sleep 12`, and move the
guest. The guest runs under the command after 4 s, and the job exits with 1. With `--ttl forever` the job fails too.
`docs/backup.md` says that the pause follows the guest.

**Cause.** The former host answers renewals and resumes with a final `not_here`, at which `keep_alive` in
`cli/stillpoint/src/client/guest/hold.rs` gives up. Only withdrawals are passed on.

**Fix.** The former host asks a controller for the new one's URL, and the client follows that. Passing the command on would have let any host end any
caller's hold. Without a controller, the job still fails.

**Test.** `a_job_that_knows_only_one_host_follows_its_hold_through_a_move`.

**Cost.** Such a renewal or resume takes a call to a controller, and one more by the client. Not timed.
