# Commands that act late

## The problem

With real packet drops, a renewal and a wake were answered `unreachable` during a partition of 5 s.
TCP delivered both when it healed. On 0.2.1 the sleeper woke 5.6 s after its error, and a hold that
had since been renewed for an hour lapsed 6.6 s after. A request carried a budget, which the server
counted from when it read the request. So did deletes, creates, snapshots and `prepare`, and a
client's own request had no limit at all.

## Options

| Option | Extra round trips | Fails when |
| --- | --- | --- |
| A deadline on the wall clock | 0 | Clocks differ by a second, which tests here make them do by 1,000 hours. |
| Reset the connection when a call times out | 0 | The server is frozen with the request in its socket, or the caller is frozen or dead. |
| Ask the caller before acting | 1 on every call | The answer to that question is late too, unless it has a deadline. |
| Refuse unless the request echoes a recent reading of the server's clock | 1 on an idle connection, or a ping a second to each of 40,000 hosts | |
| **The caller extends the last reading by its own elapsed time** | 0 | The two clocks tick at very different rates. |

A reading is older than the caller thinks by its time in transit, so the deadline errs early. The
clock starts at the server's hello, so even a connection's first call has a reading. Rates matter
only since the reading in use, which is at most 35 s old between nodes: the best of the last 5 s is
kept, and an idle connection closes after 30 s. A difference of 0.1% is then 35 ms.

A request that the server finds late is answered as such, with a new reading, and is sent again if
its caller still waits. So a wrong estimate costs one round trip and never a call.

Deletes, creates and snapshots have budgets of 30 s and more, and their caller may give up sooner
because the host has gone silent. So a request also has a time to begin by, 2 s after it was sent.

## Clients

The same scheme is in two HTTP headers. A CLI has no reading when it sends its one request, so that
request counts from when the server accepted the connection.

`curl` sends no deadline, and no server can tell how long its request was held up. What a server can
tell is that the client's kernel has stopped answering, so it probes idle connections every second
and drops one after 5 s. `TCP_USER_TIMEOUT` would also cover a connection with a reply outstanding,
but it ends a download whose reader pauses, which is allowed for 30 s. A wake without a
deadline that was held back for 7 s woke its sleeper on 0.2.1, and does not now. One held back for 1 s still does.

etcd has no such scheme either. A controller's connections to it do use `TCP_USER_TIMEOUT`, of the 6 s after
which it would close them anyway.

## Wrong guesses

- *Use the newest reading.* A reply that its caller reads 600 ms late would take half of the next
  command's 1.2 s, just when the machine is overloaded.
- *A deadline on an unknown clock must be refused.* Behind a load balancer most are. Such a request
  now counts as having none.
