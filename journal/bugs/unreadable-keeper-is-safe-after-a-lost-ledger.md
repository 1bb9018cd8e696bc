# A keeper that could not read its copy was called safe to reboot

**Found by** the tester of recoveries, a model, before 0.4.0 was released.

**How it showed.** The ledger was lost while a keeper's reads failed. Its drain said that it was safe, and its guest was
`not_found`. The copy was whole.

**Cause.** The host reported that it could not tell its saved copies, and the controller took that for none.

**Fix.** Such a host is not safe, and its first answer to a ledger is not whole. A host that has listed its folder in
this boot, and has had no saved copy since, reports none, whatever its disk does later.

**Test.**
`scripts::recoveries::a_keeper_that_cannot_read_its_copy_is_not_safe_after_a_lost_ledger_nor_its_guest_denied`.

**Cost.** A host that cannot read its folder, and has had a copy in this boot or runs 0.3.0, is emptied but not called
safe. A new ledger waits for it until it is excused or retired.

**Tried first.** Keeping that knowledge only in the daemon. One that restarted on a dead disk was then never safe, which
three tests in `sick_hosts` showed. It is now in the runtime folder too.
