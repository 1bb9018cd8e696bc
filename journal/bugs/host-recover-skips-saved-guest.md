# `host recover` skipped the guest that was saved

**Found by** the tester of the operator's tools, a model, on 0.3.0.

**How it showed.** A host lost power in a switch-over. `host recover` of it left the one guest whose memory had survived, and
exited with 0.

**Cause.** A saved guest is filed under its keeper, which is always the other host.

**Fix.** The lost guest's record keeps the other host of its move, and a list of either host has it.

**Test.** `recovery::last_copies::recovering_the_dead_host_starts_the_copy_that_the_other_has_saved`.

**Cost.** At first a ledger that had lost its disk, and one that 0.3.0 wrote, listed it under its keeper alone. That
[was fixed later](host-recover-skips-a-saved-guest-after-an-upgrade.md).
