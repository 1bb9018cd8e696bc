# A repeated uncordon was `not_found` after a lost ledger

**Found by** the tester of clients' records, a model, on 0.5.0.

**How it showed.** An uncordon had succeeded, and eight later changes and a lost ledger followed. Its repeat was told that there was no such cordon.

**Cause.** The cordon was looked for before the digests were asked.

**Fix.** Cordons and uncordons ask the digests first.

**Test.** `an_old_uncordon_by_id_is_too_old_after_a_lost_ledger`, in the simulator.

**Cost.** A few new cordons and uncordons can get `too_old` for 12 hours after a lost ledger.
