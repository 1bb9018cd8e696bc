# A job that was run again let its hold lapse

**Found by** the tester of the clients, a model. Release 0.3.0 has it too.

**How it showed.** `guest pause --request-id J -- COMMAND` was killed, and run again late in its ttl. The guest ran during the command, and the job failed.

**Cause.** The second run got the first one's hold, and waited a third of a whole ttl before it renewed it.

**Fix.** With a request id of the user's, it renews at once.

**Test.** `a_job_that_is_run_again_renews_the_hold_of_its_first_run_at_once`.
