# A good ledger was said to have forgotten guests

**Found by** the tester of the latest fixes, a model. [An earlier fix](host-recover-says-nothing-lost-after-the-reinstall.md) caused it.

**How it showed.** A host died, the controller restarted, and some deleted guest's record was trimmed before the retirement. The host showed
`guests_unknown`, and `host recover` failed after recovering all.

**Cause.** While a host is awaited the others keep every name, and one that the ledger had trimmed was taken for one that it had forgotten.

**Fix.** With a deleted guest's name and id, the ledger keeps a hash of what hosts carry of it: its name and the request that made it.

**Weighed.** The name alone would hide a forgotten guest whose name was used before. Telling the carriers at the trim would miss those that are down.

**Test.** `a_deletion_that_is_trimmed_while_a_host_is_awaited_is_not_taken_for_a_forgotten_guest`, in the simulator.

**Cost.** Up to 4,096 more keys, as large as those of the names. The false alarm remains for a guest that 0.3.0 has trimmed, and ever more often from about
900,000 deletions on. A forgotten guest raises no alarm if it has both the name and the request id of a deleted one.

**Test of what stays.** `a_deletion_that_0_3_has_trimmed_while_a_host_is_awaited_is_not_taken_for_a_forgotten_guest`, in the simulator, is expected to fail.
