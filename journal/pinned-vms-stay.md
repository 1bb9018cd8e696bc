# A pinned VM stays through its host's patch

A rollout may shut a VM down only if it is sure to start it again, and only if that start cannot undo its owner's own shutdown.

## Whose shutdown is it?

| Option | Why not |
| --- | --- |
| The ledger notes the shutdown's stamp afterwards | A controller that dies in between leaves a VM off that looks as if its owner had stopped it. |
| The controller chooses the stamp beforehand | Only the guest's authority gives out stamps. |
| **The guest marks the shutdown in its own record** | Chosen. The mark is in the very record that outlives the host, and the owner's shutdown replaces that record. |

The ledger keeps the stamp too, since a neighbour of 0.5.1 drops the mark from its copy. The start names the stamp, so it loses any race with the owner.

The stages (`Stopping`, `Locked`, `Ending`, `Over`) are in the host's intent, beside its cordons. So the host refuses starts by itself, and
gives the intent back to a ledger that has lost it.

## Ready, but not safe

A drain of the same host must not read the rollout's verdict as leave to wipe it. So a cordon has `found_ready` beside `found_safe`, and only
the rollout that holds the turn reads it.

VMs are shut down last, and all of a host's or none, since one that is off while its host is blocked is down for nothing. For the same reason, a VM is
shut down at most three times for turns that are given back.

## Found on the way

- The package's shutdown service waited for these VMs' processes, and would have held up the reboot for ever. The daemon now tells it which to ignore.
- A neighbour that rebooted took its copy of a powered-off guest's stops for one that might be stale. The VM then came back held, and stayed off. A guest
  that is off now counts as at rest, however recent its shutdown.
