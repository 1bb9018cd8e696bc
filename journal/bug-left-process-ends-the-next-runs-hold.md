# The process that a job leaves can end the next run's hold

**Open. Found by** the tester of the latest fixes, a model.

**How it shows.** A job with `--request-id` uses a host's own API, and its guest leaves that host. The job fails, and leaves a process that goes on with its resume. If the guest
returns while a retry under the same id holds it, that process ends the retry's hold, and the retry's own resume succeeds.

**Cause.** The process cancels by the request id, which both runs share.

No fix was tried, and no test in the project shows it.
