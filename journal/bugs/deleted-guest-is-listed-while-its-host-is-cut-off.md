# A deleted guest was listed while its host was cut off

**Found by** two testers who checked the record of requests, both models.

**How it shows.** A deletion succeeds once the guest's host has stored it. If that host is then cut off from the ledger, `guest list` still has the guest: for over 15 s in one record.

**Cause.** Lists come from the ledger, which has yet to hear of it.

**Fix.** [A second host](../deletion-horizon.md) stores the deletion, and tells the ledger. Waiting for the ledger would refuse every deletion in an outage.

**Test.** `a_deleted_guest_is_not_listed_while_its_host_is_cut_off`, in the simulator.
