# A member at a new address was on no host

**Found by** the tester of the operator's tools, a model. Release 0.3.0 has it too.

**How it showed.** A member's machine died. Its address was added to a host's machine, and the member was started there.
A drain then called that host and another member's safe at once, and their reboots stopped the ledger.

**Cause.** A host's daemon read the machine's addresses only when it started.

**Fix.** The daemon listens for the kernel's notices of addresses, reads them again, and reports them in its heartbeats.
A lost address counts for two more minutes, and throughout a shutdown. So one that flaps costs no writes, and a machine that is going
down keeps its member. It does not count for ever, or a host that had once stood in for a second member would never be safe again.

**Tests.** `a_host_carries_a_member_whose_address_came_after_its_daemon` and `a_lost_address_counts_for_a_while_and_throughout_a_shutdown`.

**Cost.** One write to the ledger for an address that comes, one when it has gone, and at most one a heartbeat. A daemon of 0.3.0 still
reports only the addresses of its start.

**Not chosen.** Reading them for each heartbeat can block a worker on the kernel's network lock, and a thread for it would be an idle daemon's eighth.
