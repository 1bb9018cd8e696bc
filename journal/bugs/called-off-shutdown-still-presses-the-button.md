# A shutdown that was called off still pressed the button

The tester of VMs, a model, found this. QEMU hung through a shutdown and a start. When it went on, the VM powered off and stayed
so.

**Cause.** The press waited in a queue, and the authority knew only of confirmed presses.

**Fix.** A press is withdrawn with its shutdown, and noted before it is sent. See [late presses](../late-presses.md).

**Test.** `a_press_that_lands_after_a_start_leaves_no_guest_off`, and the model
`authority_with_shutdowns_starts_and_a_late_press`.

**Cost.** A guest's shutdown has a new field, `may_obey_until`. After such a start, a power-off from inside is undone for up to ten minutes past the shutdown's timeout.
