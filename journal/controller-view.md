# One view, and a transaction for each decision

The controller had to serve 600,000 guests, route a pause without the ledger, put one write and no
read into a blackout, and stay right with any number of copies of itself, one of them thawing after a
minute. The options below were only reasoned about, except where there are numbers.

## What a controller reads

| Option | Why not |
| --- | --- |
| Read the ledger for each decision | A pause would need the ledger, and a commit two round trips. |
| Each controller caches its own share, and forwards other calls | A pause takes a second hop, and fails while a dead controller's share moves. |
| A full cache that also takes its own writes at once | It can then hold a state that the ledger never had: my write at revision 10 beside another's missing revision 9. Each conclusion from two records would need its own argument. |
| **A full cache that only the watch changes** | Chosen. Costs memory in every controller, and a writer waits for its own write to come round. |

Every decision is then a function from a real past state to one transaction, conditional on the
revisions that it read. A stale controller is refused, catches up, and runs the function again. There
is no leader and no lease on which anything rests. `propose` alone does not wait for the watch, because
a guest is stopped.

A sum, such as a host's free memory, has no revision. Each host therefore has an empty *guard* key that
every transaction which adds load rewrites. Names and request ids share 4,096 guards, which saves a
second key for each of 600,000 guests.

## Limits

A counter for "5,000 in flight" would put every transaction in conflict with every other: one for each
round trip, or about 600 a second on a quiet etcd. Quotas for each controller are inexact whenever one
joins or dies. An attempt instead takes one of 5,000 *seat* keys, on the condition that it is absent.

I expected random choice to keep controllers apart. It does not at the limit, where one seat is free and
all see it. With three controllers and a limit of 50, 1,500 moves cost 2,504 refused transactions,
against 884 with no limit. Leaving a freed seat to the controller that freed it, for 200 ms, brought that
to 1,139 (7b942b2; the rig is that of [placement](placement.md)). Nearly all the rest were not planning at
all: after each commit, the two hosts testified at once, through different controllers, to one record.
The source's word now waits up to 50 ms for the destination's, which left 136, and 53 with no limit.

## Sharing

Hosts are shared by rendezvous hashing over the live controllers. Sharing by drain would leave a night's
45,000 moves to one controller. Controllers prove that they live by writing to the ledger twice a second,
not by calling each other: all then agree on the members, and one that has lost the ledger loses its
share. A lone controller writes nothing. A host that can reach only a controller other than its own would
flap between silent and up, so the controller that revives it writes itself in as its keeper.

An attempt stays with the controller that recorded it. Aborting all those of a dead controller is
simpler, but throws away a fifth of the copies in flight. The heir asks each source for its progress
instead, and aborts only those that were never sent.

## Mistakes

- The planner skips a source whose keys another local transaction has claimed, and I woke it only when
  its *own* writes ended. A drain's own transaction claims those keys, so in two drains of three the
  first move waited for a 250 ms timer: 6% of the `night` scenario. Now any release wakes it (da385f2).
- Retries knew nothing of each other. On a path slower than its configured link, two large guests copied
  side by side, missed their deadline together and were retried together, for ever. A guest that was slow
  is now retried alone.
- I aborted an attempt whenever a host's boot id changed. A move ordered just after a restart was recorded
  with the old id and aborted 0.3 ms later. A new boot is now a reason to ask the host.
- `create` answered once the host had, even if the ledger had not noted it. After a power cut that guest
  was `not_found` instead of `lost`. The simulator found it, and a panic when the ledger forgot a drain
  between two of its transactions.
- My first plan had any controller repeat an unanswered `create`. From an old disk, that starts a second
  copy of a guest that has since moved. It is sent once for each id, and audits settle the rest.
