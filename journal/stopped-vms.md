# A stopped VM is its supervisor, without a QEMU

**Problem.** A VM that had powered itself off had a `power_off` hold, and kept its QEMU, its RAM and QEMU's locks. `qemu-img resize` failed on its disk, a move sent
122 MiB of dead memory, and nothing could press its button. Growing a disk meant deleting the VM.

## Where a stopped VM lives

| Option | For | Against |
| --- | --- | --- |
| A record in the ledger, and no process | Costs a host nothing | A second kind of guest for holds, moves, audits, local disks and lost ledgers. A start becomes a recovery, and must ask every host. |
| **The supervisor stays, and QEMU ends** | The authority, the marks on files, the handoff and the copies of stops are as before | A process of 1.9 MB, and its boot files |

A move or a snapshot gets a QEMU that has never run, whose memory is all zero. A stream of its own for stopped VMs would have needed a second way to read qcow2 disks,
and a new wire form. This way a start in the middle of a move just works. With 17.6 MB of kernel and initrd, one run each, in a debug build on a busy machine:

| RAM | Sent | Took |
| --- | --- | --- |
| 256 MiB | 16.7 MB | 0.47 s |
| 4 GiB | 17.2 MB | 1.04 s |

So the time still grows with the size, since QEMU looks at each page.

## Shutdowns are the authority's

A timer in the daemon or the controller would die with it, and a repeated request would press the button of a VM that had been started since. In the authority a
shutdown has a receipt, travels, and is copied with the stops, so a host that dies during one does not bring the VM back running. An unforced one lapses:
otherwise a press that a hold had kept back would come days later. A cut signals QEMU and needs no monitor, since a hung QEMU is the usual reason for one.

A drain's `restart` is tied to its attempt in the same way. The first plan had the drain send a start afterwards. A cancelled drain or a lost ledger would then have left the VM off.

## Changes

A process's shape is in its command line. A new process would have meant two owners on one host after a crash, and an `exec` a moment with no command line to find it by. So the
supervisor keeps its later shape, and says it in each status. It takes a change before the ledger does, since a definition that no QEMU has accepted
could make a lost VM unrecoverable. The `edition` orders the two: it is in the heartbeat's digest, and a source refuses a move that was planned with another.
Two changes at once could then pass a host's limit on vCPUs, until [the ledger kept their room](bugs/two-changes-take-the-same-room.md).

## A VM's own power-off

A recovery can still undo one that no other host had heard of. That is not avoidable: a VM that powers off while its host is cut off, or its daemon is down, and whose host then dies,
leaves the same traces elsewhere as one that ran until the end. Treating both as off would end `restart: on-failure`. A shutdown through the API is now copied before the VM hears of it.

## Wrong guesses

- That the next QEMU could open everything anew. A local disk has another name during a move, and a supervisor has given up the right to make taps. The first tests had no network card.
- That a field left out of the run state when empty was harmless. The simulator packed it in a form without names, and every simulated move aborted.
- That the test guest's first input device was its button. It is the keyboard.
