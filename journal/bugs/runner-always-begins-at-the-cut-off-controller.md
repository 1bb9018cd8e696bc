# A runner always asked for its host at the controller that was cut off from it

**Found by** the tester of the operator's tools, a model. 0.3.0 did not have it.

**How it showed.** One of two controllers is cut off from a host, and the other shows that host `ready`. The runner printed `ready` and `blocked` in turn for
ever. It never got the host, and `--wait-blocked` never ended it.

**Cause.** A client takes its servers in rotation, so the `begin` after each `ready` went to the other controller. That one could not have the host confirm, and
refused with the final `not_ready`, which is not tried elsewhere.

**Fix.** The refusal is `unreachable` with `unsent`, so any client takes it to the next controller. A runner repeats such a call, so one that has stopped taking
hosts now drops a `begin` of which every try was `unsent`. It would otherwise outstay `--wait-blocked` if its only controller lost the path just after `ready`.

**Cost.** A `begin` that starts at the cut-off controller takes a second longer.

**Test.** `a_controller_that_cannot_call_a_ready_host_leaves_its_begin_to_another`, in the simulator. The runner's part has no test in the suite.

**Open, and caused by this fix.** The next tester, a model, broke the path between `ready` and `begin`. A runner of 0.3.0, or one whose earlier try got no answer, then outstays
`--wait-blocked`, and patches the host once the path opens. The host is safe then. That is a lesser harm than a night that never ends, so the fix stays. No test shows it.
