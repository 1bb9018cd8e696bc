# A VM that was off hid a forgotten pause

**Found by** the tester of the HTTP API, a model. Release 0.3.0 has it too.

**How it showed.** `HoldForgotten` stayed on for as long as any VM was off, and the census named that VM instead of a later pause.

**Cause.** The oldest hold was taken from all kinds.

**Fix.** `power_off`, `panic` and `reboot` holds are left out. A `disk_error` still counts, since it waits for an operator.

**Test.** `a_vm_that_has_stopped_by_itself_hides_no_forgotten_pause`.
