# Open: a deleted guest is listed while its host is cut off

**Found by** two testers who checked the record of requests, both models.

**How it shows.** A deletion succeeds once the guest's host has stored it. If that host is then cut off from the ledger, `guest list` still has the guest: for over 15 s in one record.

**Cause,** from the timing alone. Lists come from the ledger, which has yet to hear of it.

No fix was tried, and it has no script or test. Waiting for the ledger would refuse every deletion in an outage.
