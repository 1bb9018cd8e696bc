# A pledge stops a guest that could have run on (open)

**Found by** the tester of this round's fixes, a model.

**How it showed.** The destination's daemon and its unstarted copy were killed as the source said go. The daemon came
back after the deadline and said `dropped`. The source was whole, yet the guest was saved and `lost`, and needed
`guest recover`. The same holds with the hosts swapped. Release 0.3.0 runs the guest on, under an outcome that names the wrong host.

**Cause.** To give an outcome by the deadline, the host that answers [pledges](pledges.md) that its copy will not run. The
pledge binds it even when the other copy proves never to have run.

**Why it is open.** It was found too late to change the handoff's rules, which change only with the model. Untried: keep
the outcome, and recover the guest unasked, under a new generation.

**Test.** `a_guest_runs_on_if_its_unstarted_copy_dies_with_a_daemon_that_returns_late`, a marked script of the simulator.
