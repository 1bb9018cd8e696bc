# A runner always asked for its host at the controller that was cut off from it

**Found by** the tester of the operator's tools, a model. 0.3.0 did not have it.

**How it showed.** One of two controllers is cut off from a host, and the other shows that host `ready`. The runner printed `ready` and `blocked` in turn for
ever. It never got the host, and `--wait-blocked` never ended it.

**Cause.** A client takes its servers in rotation, so the `begin` after each `ready` went to the other controller. That one could not have the host confirm, and
refused with the final `not_ready`, which is not tried elsewhere.

**Fix.** The refusal is `unreachable` with `unsent`, so any client takes it to the next controller. A runner repeats such a call, so one that has stopped taking
hosts now drops a `begin` of which every try was `unsent`. It would otherwise outstay `--wait-blocked` if its only controller lost the path just after `ready`.

**Cost.** A `begin` that starts at the cut-off controller takes a second longer.

**Test.** `a_controller_that_cannot_call_a_ready_host_leaves_its_begin_to_another`, in the simulator.

**Caused by this fix.** The next tester, a model, broke the path between `ready` and `begin`. A runner whose earlier try had got
no answer then outstayed `--wait-blocked`, and patched the host once the path opened. Such a runner now reads the rollout, and
leaves if the host was not handed out. `a_runner_that_gives_up_does_not_wait_for_a_host_that_was_not_handed_out` shows it.
