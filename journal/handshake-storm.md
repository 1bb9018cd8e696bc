# A storm of handshakes at the start of a large drain

## The problem

0.2.1 drained 750 of 10,000 simulated hosts in 34 s on 8 cores. This version took up to 93 s, or did not finish, and no swarm of 40,000 had ended.
Controllers used three times the CPU for each move.

## Wrong guesses

**The view's lock.** Timing it by call site, on a busy machine, showed it held for over half of the time, mostly by heartbeats. So readers now share it, and
claims and waiters have a lock of their own. One run then took 36 s, and two others 72 and 75 s. Such a spread meant a state that feeds itself.

**Planning on a worker of the runtime.** `block_in_place` would hand that worker's tasks on. It panics when no thread can be started, which a test
of a sick machine found at once. It was removed, and its gain was never measured alone.

## The cause

A profile of one controller was full of TLS, and the kernel counted 55,000 new connections during it. A view that lapses for 1 s is stale for 2 s more.
Meanwhile each host dials another controller at every heartbeat, and hangs up at the next. Those handshakes make the others stale, and keep the first so.

## Options

| Option | Verdict |
| --- | --- |
| Hosts keep their connections to other controllers | Controllers had run out of files that way. |
| Hosts back off while all controllers are stale | It would shorten a storm, but not prevent its first wave. Not built. |
| **A controller sends its hosts away only for a lapse that is longer than their handshakes would take** | Chosen: 0.5 ms for each host. |

With it, a late controller gets 100 µs more for each host in place of 20, and surplus connections last 5 s in place of 2. The three were not measured apart.

`lab swarm --hosts 10000 --controllers 3`, in turn on each of two 8-core machines, without LTO. The last two rows still had `block_in_place`.

| Build | Drain, s | Controllers' CPU a move, ms | Connections in a run |
| --- | --- | --- | --- |
| 0.2.1 | 34.0, 34.9 | 7.4, 7.8 | 49,000 |
| Before | 93.2 | 26.6 | |
| Readers share the view | 36.4, 72.0, 74.6 | 9.4, 21.0, 21.9 | 575,000 in the last |
| And brief lapses send no host away | 35.4, 43.2 | 8.8, 11.8 | 61,000, 66,000 |

On 32 quiet cores, a swarm of 40,000 then finished for the first time, in 60 s against 0.2.1's 34. Views still lagged, and one source stood idle for 20 s. That was not traced.

The price: in a fleet of 40,000, a controller that is cut off from etcd keeps its hosts' heartbeats for 21 s, and loses its share after 5 s. Hosts' other calls pass it by at once.
A ledger that is down for longer than that still starts a storm.
