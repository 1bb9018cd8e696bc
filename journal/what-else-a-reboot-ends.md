# What else a reboot ends

**Problem.** Testers, all models, had hosts called safe to reboot three times when they were not. One ran a VM of libvirt. One carried a member of etcd while
another member's host had a reboot scheduled, but got no heartbeat through. And by reading, a member behind NAT has an address that no host reports.

## Other QEMUs

| To tell Stillpoint's own by | Fault |
| --- | --- |
| Their parent being a supervisor | A probe's parent is a daemon, and one that dies with its supervisor has init for a moment. |
| Their cgroup or user | Neither is always set apart. |
| A new marker | VMs of earlier releases lack it. |
| **Their first six arguments** | A copy of that command line passes for one. |

The host looks when an inventory finds it cordoned and empty, and every "safe" rests on a fresh inventory. A problem in its heartbeat would have kept guests
off the host throughout a changeover from libvirt, and cost a walk of `/proc` each second. A search that fails or hangs blocks too.

## Facts by either path

The first fixes copied one fact, a shutdown, along one path. Now a host whose heartbeat may be lost puts it in its inventory, and it is filed like any other.
In the other direction, the problems and addresses of a host that answers no call are taken from its heartbeats.

## A member behind NAT

A setting alone would be wrong by default. So the daemon reads the advertised address from the command line of any `etcd` in its network namespace, every 5 s.
A note from `stillpoint etcd-member` would miss an etcd of the operator's own. `etcd_address` is for what remains.

## The rules as built: hosts that also run etcd

Such a host is safe to reboot only while etcd would keep a majority without it. A member counts as down
if it does not serve, if a shutdown of its host is due, or if its host was called safe and that cordon has not been ended. Two members whose
metrics say that they cannot reach each other, which takes up to about 15 s after a cut, make no majority together. With three members, a rollout or the script above therefore reboots their hosts one at a time. The host stops being safe if
another member fails, also while its controller cannot call it. A rollout empties it once, and again only when etcd can spare it. Members that the controller's `ledger` leaves out
count towards the majority, but one that it lists must be left too.

A host carries a member if the member's URL has the host's advertised name, one of the machine's addresses, or one that an `etcd` process there
advertises on its command line, as behind NAT. For a member in a container or behind a proxy, set the host's `etcd_address`. A new address counts from the host's next heartbeat, and a lost one for two more minutes or until a shutdown is over. Loopback addresses count only if the
daemon listens on that very one, but a name that the controller resolves to loopback also stands for the controller's own machine.
A member whose name cannot be looked up is at its other addresses, or where the controller reaches it. If there is no
such address but loopback, and no host has the name, it counts as carried by every host. A member that is replaced under a DNS name, on a machine that is no host, counts
as on its drained old host until that is back, uncordoned or retired. A host that carries the only member is never safe: empty it, and reboot
it when you can do without the ledger. The embedded ledger has no members, so its machine is called
safe like any other, and some calls wait until it is back.
