# Limit: etcd can lose acknowledged writes when disks go back in time

A write is acknowledged when two of three members have it. If one of those is dead and the other comes back on an old disk, no running machine has the write.
Nothing on a disk shows that it is an old copy, so that case looks like a power cut after which one machine stays down. A member that refused to vote there would
leave the ledger down after every such power cut. So it votes, and casts doubt: the ledger gets a new incarnation, and is caught up from the hosts.

| Also | Why |
| --- | --- |
| A disk that is ahead of restored others by under 5 s starts | The note lags etcd's own log by some time, however short. Controllers compare stores before they use a member, and its supervisor does within a second of an election. |
| A controller that reaches a minority can use no new connection | It cannot tell whether that minority holds the majority's store. |

Two ways out were worked through, and neither is built.

- **A counter outside the data folder,** beside the keys, would show that the folder is old. But a machine's snapshot takes both back. And the member that knows
  could only wait for the dead one, so the write would be as unreadable, and the ledger down until an operator gives that write up. The doubt does that without the wait.
- **Acknowledging only what all three have** keeps the write, and stops the ledger whenever one member is down.

`a_write_outlasts_an_old_disk_beside_a_dead_member_and_one_that_lags` is expected to fail.
