# A sick host is drained, and not filled

## The problem

On 0.2.1, each of these kept a host from being drained: a read-only disk at a restart, a slow unlink, a limit on threads,
files or file size, a full log pipe, and one dead name server. A host that could not start a process was the emptiest, so it
failed 20 of 20 creates. With 0.3's signed record came one more: a host was safe to reboot only once its own disk had
its cordon, so a host with a dead disk was never safe.

## What needs the disk

| Stored there | Without the disk |
| --- | --- |
| A handoff's marks | They were always in `/dev/shm`. |
| Notes: revocations, the record, deletions, controllers | A copy in `/dev/shm`, written first. Guests and that copy end together, at a reboot. |
| A withdrawal | The same. The error still says "not stored" unless the disk has it, since its guest may have moved on. |
| The host's cordon, and that it was handed out | Another carrier's disk. |
| Whether an attempt without a mark left a rescue | The last listing of this boot. A later rescue has a mark. |
| A rescue | Nothing. The copy stays stopped, and the drain names the cause. |

The options below were reasoned about, and only those in bold were built.

| Notes at a restart | Trouble |
| --- | --- |
| Start without them, and merge when the disk answers | A lost ledger would count the host as heard, although it may have the only copy of a revocation. |
| Always take those in memory | An operator's repair of the file would be ignored until the next boot. |
| **The disk's, unless it fails or was failing** | After a reboot on an unreadable disk the daemon does not start. It has no guests then. |

| A cordon that the disk cannot take | Trouble |
| --- | --- |
| Never safe | The hosts that most need a reboot never get one. |
| Trust memory alone | The reboot erases it, and a ledger that is lost meanwhile opens the host. |
| **Memory, and one other host's disk** | It is forgotten if the ledger is lost and all that stored it are silent, as a host's own can be with an old disk. |

| After a failed start | Trouble |
| --- | --- |
| Shun the host for a while | One bad guest closes three hosts, and a sick one fails a create each time the while ends. |
| **Run the program once as a trial, and again every 2 s until that works** | It misses a fault that only a real guest meets. Drains shun such a host by their own setbacks. |

Tokio's blocking pool queues work for ever when it cannot start a thread, so disk calls now have a thread each, at most 64,
and fail without one.

## A shutdown

A logind inhibitor does not stop root under systemd 252, and from 257 on it would refuse the reboot that should begin the
drain. A unit whose stop waits holds up every orderly shutdown. A scheduled shutdown only closes the host, since it may be
hours away.

## Booting afresh

The same id would need the handoff's generations to cover a guest without a saved copy. A new guest needs only the name, so
hosts are asked by name too: a ledger with an old disk may not know of an earlier successor. The stand-in's workload is in
the guest's ledger record. In the signed record it would outlive a lost ledger, but every test guest would then load its carriers.

## Wrong guesses

- *A drain names a copy that cannot be saved.* It did only after the migration's deadline, and then blamed the process.
- *A hung disk can wait 10 s at each start of an empty host.* In a rollout that is added to the host's turn.
- *Only 0.2's guests lack the newer calls.* The three emulated machines upgraded from an earlier build of 0.3, and no guest
  could then move, since one new call was not optional.

## The rules as built: a sick host

The daemon starts, adopts its guests, serves their commands and sends them away in each of these cases.

| With | Because | What does not work |
| --- | --- | --- |
| A data folder that is full, read-only, hung, failing or gone | A handoff stores nothing there. The daemon's notes and withdrawals have a second copy in `/dev/shm`. Another host's disk keeps its cordon and its turn. | Snapshots. Saving a last copy. After a reboot, notes that cannot be read. |
| A limit on threads | It takes no guest that would leave it fewer than 32, and can run on one. | The disk, once none is left. A guest needs one thread for its copy. |
| A limit on open files | It takes no guest once 256 are left, or half of a limit under 512. | |
| A limit on file size | A write beyond it fails like any other. | Moves, under 2 MiB. |
| A log that blocks | Lines beyond 4,096 are dropped. | |
| Dead or slow name servers | It remembers each answer, and waits 50 ms for a newer one. It stores its controllers' addresses, and a controller gives it each destination's. | A controller's first call to a host waits for a lookup. |
| None of its configured controllers left | It stores those that it has heard of. | |

`sudo testing/bench/sick_hosts.py PROGRAM --seed 11` rolls 120 hosts with 3 guests each, 12 at a time, over links of
100 Mb/s. Twelve are sick, each in another way, and restart so. On 32 busy cores, three runs in turn:

| Fleet | Seconds | Hosts done | Guests whole | Aborts in 396 moves |
| --- | --- | --- | --- | --- |
| Healthy | 61.3, 58.5, 56.5 | 120 | 360 | 0, 1, 0 |
| A tenth sick | 60.3, 56.5, 56.4 | 120 | 360 | 2, 2, 4 |
