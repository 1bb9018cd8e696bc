# Limit: etcd can lose acknowledged writes when disks go back in time

A write is acknowledged when two of three members have it. If one of those is dead and the other comes back on an old disk, no running machine has the write.
Nothing on a disk shows that it is an old copy, so that case looks like a power cut after which one machine stays down. A member that refused to vote there would
leave the ledger down after every such power cut. So it votes, and casts doubt: the ledger gets a new incarnation, and is caught up from the hosts.

| Also | Why |
| --- | --- |
| A disk that is ahead of restored others by under 5 s starts | The note lags etcd's own log by some time, however short. Controllers compare stores before they use a member, and its supervisor does within a second of an election. |
| A controller that reaches a minority can use no new connection | It cannot tell whether that minority holds the majority's store. |
| [A rotten value](bugs/rot-in-a-large-store-is-never-found.md) in a large store can be read before it is found | Only a comparison shows it. Reading everything from a majority would close that, at two or three times the cost of a controller's start, and is not built. |

`a_write_outlasts_an_old_disk_beside_a_dead_member_and_one_that_lags` is expected to fail.
