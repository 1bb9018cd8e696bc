# What no reachable disk has cannot be obeyed

A cordon, a rollout's turn or a revocation is on the ledger's disk and on the hosts' that carry it. Suppose that the ledger comes back
old or empty, and each of those hosts has lost its disk or is silent. Every byte that a controller can then read is as in a run in which
the order was never given. It must act alike in both runs.

- If all the copies are gone, that is for good. A host that a rollout had handed out can be handed out again.
- If a copy is on a silent host that the ledger knows of, the controller could refuse every call until that host answers. But an old disk
  looks like a good one, so it would have to after every restart, and one dead host would lock out the administrator who must retire it.
  It holds back only the answers that say that something does not exist.

A revocation that has succeeded is on every host, so a restarted ledger [waits for one](bugs/controller-on-an-old-disk-takes-a-revoked-token.md). One that
failed may be only on silent hosts, and an old disk forgets it until they answer. A rollout can likewise show turns that had ended, until their hosts report.
