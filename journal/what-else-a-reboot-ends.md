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
