# A VM that was off was said to go on by itself

**Found by** the tester of the HTTP API, a model. Release 0.3.0 has it too.

**How it showed.** `guest show` said of a `power_off` hold that it ends by itself, and named no command.

**Cause.** A VM's three kinds of hold fell under the text for the engine's own.

**Fix.** It advises `guest reboot`, or `guest resume` for a `disk_error`.

**Test.** `show_says_how_to_boot_a_vm_that_has_stopped_by_itself`.
