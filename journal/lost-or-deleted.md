# Calling a guest lost only when it is

## The problem

The ledger calls a guest lost when its host no longer has it. The simulator excused that whenever a
client had tried to delete the guest, and used the excuse in 693 of 100,000 seeds. Scripts of the faults
showed four ways there, and a fifth wrong answer:

1. The daemon died after ending the process, and before its note reached the disk.
2. The host lost power just after acknowledging, for the same reason.
3. The host lost its disk before the ledger had heard.
4. The ledger came back with an old disk, and the host had dropped its note as delivered.
5. A ledger with an empty disk let a repeated create make the deleted guest again.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Record the intent in the ledger first | A host's own API deletes with no controller up. An intent whose deletion failed must be cleared again, or it hides a later, real loss. |
| Record the intent on the host's disk first | An old disk could bring back an intent that was never carried out. A full disk would refuse deletions. |
| **End the guest first, and keep its process as the witness** | Chosen. Every note is then a fact, true on any disk at any age. |

The ended process stays, and the caller waits, until the ledger has the deletion or, after 0.4 s, the
disk. A new daemon reads the deletion from the process. Hosts keep their deletions for 12 hours, and
hand them to each new incarnation of the ledger. The price is that a delete waits for a heartbeat's audit.

What remains needs both records to be lost, or a deletion that was never acknowledged: 59 of 40,000
seeds, nearly all with a host that was retired or wiped while the ledger was away or forgetful.

## A guest whose source lives

If the destination has no trace of an attempt and the ledger has restarted, the source saves its copy
and does not run it. These ways to narrow that were weighed:

| Idea | Result |
| --- | --- |
| The destination proves that it rebooted | That shows that the guest does not run there now, not that it never did. Resuming could undo acknowledged commands and writes. |
| The destination syncs "may have run" before it runs | A sync in every blackout, and an old disk would then testify that it had not run. |
| The embedded ledger proves that its disk is current | Any proof on that disk is restored with it. A host can vouch only for what it has read, and the doubt is about what nobody has read. |
| An incoming copy without a daemon stays as a witness | Built. It used to exit after 10 s, which made a slow restart as bad as a loss of power. It now frees its memory and waits for a day. |
| A copy that was shut out stays until a disk or the ledger has that | Built. It used to go after 1 s even if the disk was full. |
| The source hears the destination under its hold, before it seals | Built, for [another reason](grant.md). |
| An operator resumes the stopped copy | Not built. Epochs would repeat if the guest had run. Restoring the snapshot gives the same memory under a new id, and the migration now names it. |

The simulator had excused this loss if the ledger had restarted and any host had lost anything, at any
time in the run. It now demands both faults within that attempt, and on its destination.

## Wrong guesses

- *A host need hand over old deletions only at its first audit.* A guest that was frozen then is unknown to
  an empty ledger, which later took its deletion for already noted (1 of 30,000 seeds).
- *Only a forgetful ledger lets a create act twice.* A partition was enough (2 of 100,000 seeds). It held the
  order for over 10 s, the audit gave the guest up, and the order then arrived beside the client's repeat. The
  audit now bars the id on the host before it gives the guest up.
- *With hosts' deletions, no repeated create acts twice.* The first create can still be on its way when
  the ledger forgets it (1 of 40,000 seeds). Fencing it needs an order on incarnations, which
  [the handoff](handoff.md) does without, so the guarantees name the case instead.
- *The narrower excuse will catch something at once.* It caught nothing. The new check of deadlines after
  a restart did fail, in 9 seeds, but each was a rule that the checker lacked: an old disk opens a decided
  migration again, and a rebuilt record has neither age nor deadline.

## A view that lags

I had taken `lost` for final, and so safe to answer from a controller's own view. But a lost guest can be deleted. In one
audit run of six, a second controller said `lost` 41 ms after the first had acknowledged the deletion.

A controller now reads the ledger before it says so, as it does before `not_found`. If the ledger is silent for 0.5 s, the
answer is `unreachable`. Saying `lost` then would keep such calls working without a ledger, and would keep the wrong answer
too; I did not build it. Calls on living guests pay nothing.
