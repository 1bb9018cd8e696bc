# The process that a job leaves can end the next run's hold

**Found by** the tester of the latest fixes, a model.

**How it shows.** A job with `--request-id` uses a host's own API, and its guest leaves that host. The job fails, and leaves a process that goes on with its resume. If the guest
returns while a retry under the same id holds it, that process ends the retry's hold, and the retry's own resume succeeds.

**Cause.** The process cancels by the request id, which both runs share.

| Weighed | Trouble |
| --- | --- |
| The process resumes by epoch | While an earlier run keeps the hold, a retry is granted the same epoch. And a host that the guest has left refuses the call. |
| It withdraws only its own tries | The hold of an earlier run that was killed would stay for ever. |
| **A withdrawal with `with_earlier_tries`** | Chosen. A hold lists its tries in order, and ends if its owner withdraws the last. |

A host passes a withdrawal on. So a job that knows only that host now ends [an earlier run's hold](job-on-a-hosts-api-holds-for-ever.md) too, and its process exits.

**What stays.** An earlier run's hold stays if a node on the way or the guest's process is of 0.4.0. The job prints the command that ends it.
A hold whose list of 16 tries is full now notes its latest beside that (`a_job_ends_the_hold_of_its_earlier_runs_however_many`).

**Tests.** `a_job_ends_its_hold_after_a_move_although_an_earlier_run_was_granted_it_too` and `a_job_leaves_no_process_that_could_end_the_next_runs_hold` in `cli_holds.rs`, and one on the rules.
