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
