# `host recover` skipped a saved guest after an upgrade or a lost ledger

**Found by** the tester of membership and trust, a model.

**How it showed.** `host recover` of a dead host said that it had no lost guest, while the guest that its peer had saved stayed lost.

**Cause.** Only the ledger knew the other host of the move, and noted it only when the copy was new.

**Fix.** The keeper reports that host from the ticket in the file, and a record that lacks it is put right. The field stays out of a
recovery's order, which the keeper compares whole after it may have passed through a host of 0.3.0.

**Test.** `a_dead_hosts_recovery_includes_the_copy_that_another_has_saved_after_a_lost_ledger`.

**Cost.** While the keeper runs 0.3.0, it takes a ledger that still has the move.

**Test of what stays.** `a_guest_that_a_host_of_0_3_has_saved_is_listed_under_both_hosts_after_a_lost_ledger`, in the simulator, is expected to fail.
The bug also needs the hosts to lack the entry of that loss, since one that they carry names both hosts.
