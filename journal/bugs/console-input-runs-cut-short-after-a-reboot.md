# Console input ran cut short after a reboot

**Found by** the tester of clients, a model.

**How it showed.** A comment was typed on a paused VM, which was then rebooted. The boot swallowed its start, and the new shell ran the
rest.

**Cause.** Unread input was dropped only for a new QEMU.

**Fix.** Each reset drops it too.

**Test.** `a_reset_drops_what_was_typed_for_the_last_boot`.

**Cost.** What was typed ahead of a reboot must be typed again.
