# Retiring a fenced host forgot its fence

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** After the retirement, `host recover` asked for `--powered-off`, though the switch had said so.

**Cause.** A retirement always noted its machine as one that may run guests.

**Fix.** It notes a fence that holds just then, unless an earlier machine of that name is still in doubt.

**Test.** `a_host_that_was_fenced_when_it_was_retired_needs_no_word`, in the simulator.

**Cost.** The record of retirees has a new field, `was_fenced`.
