# Who may go in a rollout

Testers showed 33 ways in which a night left a VM off, stood still, or was called good. Most had one of three causes.

## A turn ended on what was accepted

A host was done when its daemon answered. Its VMs were started afterwards, by another chore that nothing waited for.

| Option | Verdict |
| --- | --- |
| Keep the turn `patching` until the VMs have booted | No. The host refuses starts while its turn lasts, and a host of 0.6.0 reads that from its intent. |
| Fail the host if a VM does not boot | No. The cordon would lock the VM, so its owner could not start it. |
| Count the host as down while it owes a start | Chosen. `Count::starting` keeps the turn's place, and the canary is not healthy until then. |
| Repeat the failed start | No. Without the shutdown's stamp, a start could undo its owner's later shutdown. |

The simulator's judge could not see a failed start, since it stopped owing one when the product's stamp went. It now owes one from the rollout's
shutdown until the guest has booted or its owner has shut it down. With that, 0.6.0 failed at seed 148. The simulated operator deletes no guest, and
starts or recovers one only if a blocker names it. Two excuses are left: the guest's own host is gone and the log has named it since, or every record
was lost after its shutdown.

## Each reader had its own reasons to wait

`Gate` says why a host can have no turn, and why one that has a turn would not be handed out. The choice, notices, shutdowns, dry runs and reports ask it.
What the planner or a host has refused is still in the tender's memory, and reaches reports through the ledger's `Obstacles`. So it is not yet true that a standstill is `blocked` by construction.

## Nobody knew whether a runner lived

| Option | Verdict |
| --- | --- |
| Runners announce themselves | No. Runners of 0.6.0, and scripts on the API, wait for `ready` before they say anything, and would wait for ever. |
| Only long polls count | No, for the same scripts. |
| Only a time limit on `ready` | Not enough. A rollout without a runner would reboot each VM three times. |
| Any read of the rollout, and the time limit | Chosen. A reader that is no runner costs a VM at most three shutdowns of a minute. |

The read is noted once for each turn, when only pinned guests are left, so there is no stream of heartbeats in the ledger.

## Left open

- A plan that makes room may move a guest off a host that the veto has not passed. Forbidding that would leave a tight fleet with a veto no way to empty its first host. It needs a check without a turn.
- A VM that loses power just as it shuts down, together with its neighbours, stays lost. Nobody can tell whether its owner had stopped it, so it is not booted. The rollout is now blocked by name until it is recovered.
