# A name in an old view

**Problem.** A tester, a model, retired a host, deleted its guest and made another of that name. The host returned, but only to a controller that was cut off from etcd.
`guest pause` through that controller paused the deleted guest, and succeeded. Only a retirement leaves a deleted guest running, so the question is whether the host has been retired.

| Option | Cost | Fault |
| --- | --- | --- |
| Refuse names while the view is stale | No call | Pauses would depend on the ledger. |
| Ask the host's six carriers | Up to six handshakes for each host that is called | Views also grow stale under overload, which this would feed. |
| Ask the other controllers | Two calls on open connections | The same firewall often cuts those off. |
| **Controllers, and carriers 50 ms later** | The first, unless a controller is silent and none is current | A controller that reaches only the retired host cannot know. |

A view is trusted for 2 s, since no host that is up is retired sooner. Calls share an answer for 1 s. Silent nodes cost a call up to 250 ms.
Each host that a call follows is checked, since the guest may have moved before its host was retired.

**Found on the way.** After an old disk, a retirement came back a few milliseconds before its guests were given up. The carriers then knew nothing newer
than the ledger, and a call went through. The simulator met that once the timing of a retirement had changed.

**Two claims to one guest.** A controller that has never read the ledger refused a guest that two hosts claimed, and a dead host's claim never ended.
Expiring claims would also end those of hosts that are only slow. The higher generation now wins.
