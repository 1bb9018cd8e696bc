# A rollout's service and a host check left things running

`stillpoint-rollout@` was restarted every 30 s after its rollout had been cancelled, since a runner had one exit code for "paused" and "over". The service now runs with
`--until-over`, which waits through a pause and exits with 4 at a bad end. Without the flag the codes are 0.4.0's.

Ctrl-C dropped `host check` wherever it was, and left its trial VM. The first one now ends only the trial's moves, and the VM is deleted.
A tester, a model, got the same from a restart of the controller, so that deletion now sits out an outage.

**Tests.** `the_services_runner_sits_out_a_pause_and_is_not_restarted_once_its_rollout_is_over`, and `a_check_that_is_interrupted_leaves_no_vm`.
