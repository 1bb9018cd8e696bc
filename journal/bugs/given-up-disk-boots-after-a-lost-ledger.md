# A disk that was given up booted after a lost ledger

**Found by** a model, by reading the rules of local disks.

**How it showed.** An operator accepted an older copy, and so gave up the later one. The ledger went back, and the host with the accepted copy was excused. The copy that was given up then booted.

**Cause.** Only the ledger and that one host knew of the acceptance.

**Fix.** The offer is part of that host's carried record, and another host has stored it before it is made. A ledger that gets it back waits for the host that may have taken it, excused or not.
A further acceptance ends the wait, and is ordered after every carried offer, whatever the clocks say.

**Tests.** `a_disk_that_was_given_up_does_not_boot_under_an_old_ledger_while_the_accepted_one_is_away`, and the model's `disks_with_a_rollback_and_a_lost_ledger_that_excuses_every_host`.

**Cost.** An acceptance waits for a write on another host. A host's record keeps its last 32 offers.

**Left.** If every host that carries the offer is excused too, or has lost its disk, nobody is left who knows.
