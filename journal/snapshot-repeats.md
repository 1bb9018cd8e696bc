# A repeated snapshot tries again, unless it was answered

## The problem

A guest takes one hold for each request id, and remembers that. If the daemon died before the file
was whole, the caller got the retryable `unreachable`, and its repeat the final `too_late`. The
repeat must take a new snapshot then, but not after the first one was made and deleted.

## The options

| Option | Why not |
| --- | --- |
| A new order, by which the daemon makes the guest forget | A dead daemon sends none, and guests of 0.2 do not know it. |
| The host lists the snapshots that it has deleted | That list is lost with its disk or its retirement, and a full disk must still delete. |
| **Each try has its own id, and an answer closes the next** | Chosen. |

A repeat that finds a hold but no file goes on under an id derived from that hold. Before a snapshot
is acknowledged or called off, the daemon cancels the next id in the guest, as one cancels a pause in
transit. That receipt travels with the guest, and needs nothing that an old guest process lacks.

If the guest left while the file was being synced, the controller cancels the id on its new host. If
that fails too, [the file's deletion does it](bugs/unanswered-snapshot-is-taken-again.md).

A snapshot that overran its hold is closed as well. Otherwise `curl --retry 10` would hold the guest
for eleven times 30 s.
