# Backups of disks: a filter, and a reader that sets the pace

## The problem

A VM that writes to a disk had no backup: snapshots refuse it, and its local disks die with its host. A backup had to be
of one instant across all disks, and end up off the host. No write, pause or drain could wait for its reader.

## The options

Only the last was built. The first has figures from an earlier spike, and the others lost on paper.

| Design | Why not |
| --- | --- |
| `blockdev-backup` to the reader | Its hold took 5 to 7 ms, but a hung target stops the guest's writes. |
| The same, to a file on the host that is fetched like a snapshot | It needs room for a second copy of every disk, and leaves files that a drain must account for. A target that fails also fails the guest's write. |
| A move's loop: send what is dirty, and the rest under a hold | With a slow reader it ends only by throttling the guest. |
| **A `copy-before-write` filter, read through `snapshot-access`** | Chosen. With `break-snapshot`, a scratch file that fails costs only the backup. |

The price is that a backup cannot outlive its QEMU, so a move ends it. The drain matters more.

## Smaller choices

- **The hold is one errand of the runner:** `stop`, then a change of each device's node. The runner finds QEMU stopped and
  follows the gate, as always. A hold in the authority would have needed a lease, and rules for moves. This one is not in `history`.
- **No bitmap is ever cleared, merged or stored.** Each backup begins its own, before its instant, and four are kept. So
  a failed backup has nothing to undo, and "the tracking is broken" means only that QEMU has no bitmap of that name.
  An incremental may repeat what was written while its parent began.
- **Data is listed on the live disk, after that bitmap begins.** The union of the two covers all that had data at the
  instant, and asks nothing of the filter's own idea of a clone's holes. The rest is then discarded from the filter, which copies none of it.
- **The host writes the qcow2,** tables first, so `curl` gets a usable file. It keeps nothing, and the ledger knows nothing.
- **A thaw is a debt that moves with the guest's memory.** A timer on the source fails a guest that is paused while frozen, and then moved.
- **Only the runner hands a line to the agent,** and takes back what the guest has not read. Otherwise QEMU could
  write into the memory of a guest that is held.
- **It takes an `admin` token,** which labels can confine. Tokens of scope `holds` that exist today gain no access to disks.
- **A restore uploads pieces in ordinary JSON calls,** 2 MiB at a time. That reuses admission, repeats and failover, and is the slowest part.

## Figures

From `testing/bench/backups.py`: medians and ranges of three, through a controller, on one machine and one disk, under emulation.
Compilers shared its cores, at a load of 35 to 300, so only the ratios mean much. The guest writes 2 MiB/s.

| | 64 MiB of data in 1 GiB | 4 GiB in 1 TiB |
| --- | --- | --- |
| Hold, ms | 4.4 (2.9 to 6.0) | 4.3 (2.6 to 18) |
| `qemu-img convert` on the host, s | 0.15 (0.12 to 1.1) | 7.1 (5.7 to 8.7) |
| Full, s | 0.53 (0.35 to 0.56) | 16 (14 to 33) |
| Incremental, s | 0.23 (0.15 to 0.27), for 5 MiB | 1.3 (0.9 to 1.5), for 36 MiB |
| Restore, with its check, s | 0.82 (0.60 to 0.83) | 54 (41 to 56) |
| The guest's writes beside an unread backup, MiB/s | 2.1 (1.4 to 2.1) | 1.9 (1.9 to 2.0) |

With a debug build, a guest that wrote flat out fell from 37 MiB/s (31 to 44) to 24 (4 to 26) beside an unread backup.
Each first write to a cluster costs a read and a write more.

## Trials besides the tests

- Debian 12 on a local clone, with UEFI and the real agent, flushed files and ran `fstrim` throughout. It was backed up twice,
  moved, and backed up twice more, and its disks were removed. All four were frozen, needed no replay of the journal,
  passed `e2fsck`, and booted on a third host with every file that had been acknowledged.
- For five minutes a flat-out writer was backed up in a loop, through 131 pauses, 7 reboots, 35 moves and 44 aborted moves.
  All 34 chains that were compared with the paused disk were equal to it. Eight live backups were booted, and had every flushed write.
  No move aborted for a backup. Moves ended or refused 102 of the 174 live ones.
- With the scratch file's file system full, the guest wrote on at its rate and the backup ended. That held too with the
  supervisor stopped, so that QEMU itself met the error.

## Wrong guesses

- A backup that a move had ended was first `not_found`. A controller takes that to be said of the guest, and searched for it. It is now `too_late`.
- The first trial of a full file system paused the guest. That was its own thin disk, which could not grow, and it shows why a scratch file leaves room.
