# Getting commits into a ledger

One commit lies in every blackout, and a fleet's night asks for thousands a second. The figures here
come from `cargo run -p stillpoint-etcd --example ledgers`: each writer swaps a 256-byte value of its
own, against three etcd 3.4.23 members on loopback. **Each is one short run of a dev-profile build on a
32-core machine that was busy with builds**, so trust only the large ratios.

## etcd

The first client sent each transaction as its own request, in the belief that it would reach the 13,000
a second measured earlier without TLS. It reached 3,759. With 4,096 writers it also gave commits up,
because the member's health check waited behind them and it was taken for silent.

Commit 6159aa0 bounded the requests in flight, and stopped calling a member silent while it answers
anything. It was not measured. Commit ed60697 keeps eight requests in flight, and nests whatever has had
to wait into one etcd transaction:

| Writers | A request each | Nested |
| --- | --- | --- |
| 1 | 454/s, p50 2.1 ms | 321/s, p50 3.0 ms |
| 16 | 3,511/s, p99 12 ms | 2,537/s, p99 14 ms |
| 256 | 3,759/s, p99 157 ms | 18,615/s, p99 29 ms |
| 4,096 | failed | 39,494/s, p99 137 ms |

The machine's load average was about 30 for the first column and over 200 for the second, so the first
two rows do not show whether nesting costs anything when there is little to do.

etcd tests every nested condition before it writes anything. A batch therefore ends at the first
transaction that touches a key which an earlier one writes. Transactions in one batch share a revision,
so the trait no longer promises each its own.

Batches formed only once eight requests were in flight, which a healthy etcd seldom has. Since 9a44fd5 requests
that would overlap are spaced 4 ms apart, to spare [the watches](fleet-bottlenecks.md). A lone writer never waits.

## Failover

etcd tells nobody when an election has dropped a request. The client asks each member for its status
ten times a second, and gives a request up 100 ms after it sees a newer term. A read is then sent again.
A commit is not, since a second try could not tell its own success from a rival's. With an election
timeout of 500 ms, a commit succeeded again 574 and 682 ms after the leader was killed, and 699 and
873 ms after it was frozen. A restarted member voted again after 3 s, as a learner of a small store.

## Embedded

All entries are in memory, and redb only keeps them. One thread decides what is waiting, syncs once, and
only then shows it to readers and watchers. One writer got p50 0.70 ms and p99 1.4 ms (3.1 and 11 ms in
an earlier run on the same shared disk); 256 writers got 73,000 a second.

After a failed write redb must be opened again. Taking a new incarnation then would be simple, but a full
disk would orphan every migration again and again. Instead the next write also puts the failed batch's
keys back as memory has them, and the incarnation goes on.

## Cold start

Opening and reading 640,080 entries took 3.1 s embedded and 8.3 s on etcd, whose pages double in size
until they hold about 16 MiB.
