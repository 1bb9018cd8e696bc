# The blackout left out the end of a backup

**Found by** the tester of backups, a model. A move ended a backup, and the VM stood for up to 0.7 s on a busy machine. `blackout_ms` had only the final pause.

**Cause.** Each command that removes a backup's filters drains the disks under QEMU's big lock. Nothing timed them.

**Fix.** The supervisor sums their times while the guest runs, and tells the daemon with the stream's figures. The sum counts as an earlier final pause, so the move reports the longer of the two.
`stall_ms` and `overran` have it at once. `blackout_ms` gets it only as the final pause begins: the ledger keeps any figure that it has seen, and would show this one for a pause whose end nobody saw.

**Weighed.** The time until the backup is gone also has waits for disks, during which the guest runs.

**Cost.** The sum is an upper bound, so more moves show as `overran`. None aborts for it.

**Test.** `the_stall_in_which_a_move_ends_a_backup_counts_in_its_blackout`. It freezes QEMU for 2 s, and reported 20 ms before.
