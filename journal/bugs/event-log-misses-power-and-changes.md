# The event log missed shutdowns, starts and changes

A deletion was also `@unknown`'s if its host's daemon had restarted before the ledger heard of it.

**Cause.** A shutdown or a start writes nothing to the ledger, and can be sent to a host with no controller up. A host kept a deletion's caller only in memory, and its witness not at all.

**Fix.** The host keeps all three in its notes until a controller has them. A change's caller is stored with its room, since an audit may be the first to record it.

**Test.** `what_was_asked_of_a_host_in_an_outage_is_logged_once_although_its_daemon_restarts`.

**Left.** A host keeps 1,024 such events, and a gap stands for the rest. See also [what a restart cost them](restart-misdates-or-drops-a-hosts-events.md).
