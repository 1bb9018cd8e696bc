# The keeper of a second saved copy was safe after the first was retired

**Found by** the tester of recoveries, a model, by reading the code. It was not shown on real processes.

**How it would show.** Both hosts of a move save the guest, and the one that the ledger tracks is retired. The other is called safe to reboot.

**Cause.** A copy took the tracked one's place only if it was later, even when that had been given up.

**Fix.** A retired host's copy counts as none.

**Test.** `the_other_saved_copy_is_the_last_once_the_tracked_ones_host_is_retired`, in the controller.

**Cost.** None.
