# A start during a drain's restart left the VM off

The tester of VMs, a model, found this. `guest start` said "running" while the VM was obeying its button.

**Cause.** The start erased the shutdown, and with it the duty to start the VM again.

**Fix.** After a press, a start means "boot once off". See [late presses](../late-presses.md).

**Test.** `a_guest_that_is_started_while_it_obeys_its_button_boots_again`.

**Cost.** A power-off from inside is undone for up to ten minutes past that shutdown's timeout.
