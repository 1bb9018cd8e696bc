# An interrupted pause went on

**Found by** the tester of the clients, a model.

**How it showed.** Ctrl-C came while a pause was on its way. `guest pause web | tee log` lost its reader, took a hold with no ttl, printed nothing and exited with 0.
`guest pause web -- CMD` started the command, and signalled it some milliseconds later.

**Cause.** The CLI catches signals before it asks, so that none leaves an unknown hold. It looked for one only once a command was running.

**Fix.** It looks when the answer has come. If there was one it resumes, as it does when it cannot write the result, and exits with 1.

**Failed attempt.** That resume first tried for 30 s, as a job's does, and was deaf to signals meanwhile. The tester of the fixes found that. It is now one call, and then left to the withdrawer.

**Tests.** `a_pause_that_gives_up_its_hold_does_not_wait_out_an_outage`, `an_interrupted_pause_ends_its_hold_and_starts_no_command` and `an_interrupted_repeat_leaves_the_hold_of_the_first_run`.
