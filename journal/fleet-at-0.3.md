# Version 0.3.0 on many machines

The handoff, the planner, the signed record and the checks of etcd were all new since the last large run. [earlier-fleets.md](earlier-fleets.md) and
[docs/control-plane.md](../testing/swarm/README.md) have the figures. Unless a count is given, those here are of one run each.

## Mended

**One machine sent to one other.** A quarter of `fleet.toml` took 45 and 46 s with 171 and 301 aborts, where 0.2.1 took 31 s with 15 on the same
machines. I first blamed CPU, and then the lab's pinning; without pinning nothing changed. The history showed that source *i* had got destination
*i* + 750, since equal hosts were taken by name. So all of a machine's pages crossed one path. With equals shuffled it took 31 and 30 s.

On machines of 4 cores with 62 hosts each, before that change, it had taken 62 and 63 s against 0.2.1's 46. Those were out of CPU, and were given up.

**The last hosts to be planned began 3 s late**, since the first had taken second seats. A seat is now kept for each source without
one. The gain was not measured apart from a new copy scheduler, which came in the same build.

**etcd stopped to hash itself.** Swarms of 40,000 and 100,000 hosts fell apart while joining, with controllers out of files. I blamed connections,
and made three changes: surplus idle ones close after 2 s, exchanges of the record are paced, and hosts hang up on controllers that are not theirs. The swarm
still fell apart, only later. etcd's log then showed writes that took 2 to 4 s on all members, when the supervisors compared hashes. Controllers reconnected, and each
new connection hashed again. Once large stores were only sampled, 100,000 hosts joined with 12,000 sockets a controller, and no warning from the one that was watched. What each of the three changes gains alone is not known.

**Memory.** A heap profile showed half-empty tree nodes, and futures that their tasks held twice. Large values are now boxed, names are inline, and a host's labels are kept once.
Just after 40,000 hosts had joined, a controller had 897 MiB before, and about 600 after these and the changes to connections. The ledger is read in parts that overlap with decoding. A cold start at that size was never reached.

**A move waited for the view** before it began. It now begins at the ledger's reply, and is cleared from the controller's own copy of the record. A test moves
a guest while the view stands still. Letting the source ask for its next move was not built, so that still waits for the view.

## The view's lock

This was the first diagnosis, and [only part of the cause](handshake-storm.md).

At about 1,500 moves a second, every controller applies 6,000 writes a second under one mutex, which each pause, heartbeat and chore also takes. In the full night a controller
used 3 cores. Applying was 11 to 14% of that, and waiting for the lock or handing it on 20 to 22%. Workers that block on it also starve the connection to etcd, which is then taken for silent.

A controller that is late loses its share, and all of them then walk the fleet. In the swarms that fed itself, until 5 of 12 were left. Planning, which copies the fleet under the lock, probably
began it. The walk is now cheaper, and a controller gets 20 µs more for each host. With both, a swarm of 40,000 on a machine at a load average of 110 still did not finish in time, and ended with two of five controllers aside. Checking revocations without the lock took the full night from 61 to 57 s,
which may be noise.

| Next | Why it may help |
| --- | --- |
| Route commands from a table with a lock of its own | Pauses would not wait behind moves at all. |
| No chore for an attempt that another controller oversees, until it is overdue | Each controller now wakes four times for every move of the fleet. |
| Keep the planner's copy of the fleet up to date, in place of making it anew | It holds the view for longest. |
| Do not step aside when all are overloaded | Three of eight were aside at once in the full night. |

## Not mended: repeats that a guest has forgotten

The full night with faults failed its check, on one hot guest. A resume of the hold at epoch 3637 got no answer, and a look 3 s later showed that hold gone. The run repeated the
resume 73 s later, and got `stale_epoch`. In between the guest had answered about 32,000 other requests, and more had unknown outcomes, so its receipt had probably left the window of 32,768.
The guest's receipts were not inspected. The checker lets a repeat's refusal settle the first try, so it found a hold that nobody had ended.

Reading that guest's 227 refusals of repeats older than 45 s as unknown makes the whole history pass. That explains the report, and is no pass. The run's client should repeat
with `seen_epoch`, or sooner, and the checker should let a refusal settle an earlier try only within the window.
