# One decision for each cut, and requests that outlive the ledger

## The problem

In 0.5.0 the grounds for a cut were checks spread over three functions. Each looked the switch up by the host's name, and each judged only the present instant.
An operator's request was noted last, and only in the ledger. Testers cut living hosts in seven ways, and made repeats act again in four.

## Decisions

**A switch takes a warrant, and no name.** `decide_cut` in `fencing/warrant.rs` alone makes one. It holds the `Switch` value whose UUID was checked, from one edition of the file.
The file is looked at again just before the agent starts, and while it runs.

**Signs of life last.** An answer to a knock, a partition and an earlier "off" each spare the host until it is back. They set the flag that 0.5.0 has for partitions, so its controllers obey them.
The first knock comes as soon as the host is silent. Dialling a hung daemon less often would only have put off its full listen queue.

**A request is recorded before it acts, in three places.**

| Place | Has | Answers a repeat |
| --- | --- | --- |
| A receipt | Its terms | Other terms are refused |
| The host's fence | The daemon's boot and the era that it met | Only then does it go on. Any "off" serves it, and the host's return ends it. |
| The host's intent, which hosts carry | Its digest | `too_old`, once the ledger has lost the other two |

The daemon's boot is stricter than the machine's, and a restarted daemon may have new guests too. A rack's request first records how many hosts it chose, since they do not fit one transaction.

## Costs

- A host that answers and hangs later waits for an operator. So does one that hangs within a minute of two reboots in its rack.
- A fence by hand waits for another host's disk, and for a restarted ledger to hear its hosts.
- An unfinished request gets `too_old` after an election, and needs a new id.
- Each silent host with a switch costs one round of knocks, also where cuts are not allowed.

## Limits

- If no other host is up, nobody carries the request. Refusing would leave a fleet of hung hosts with no way to fence one.
- A BMC's name is resolved by each call, so its address can change between the check and the cut.
- A device that answers knocks with resets in a dead host's name keeps that host from being cut.
- A controller of 0.5.0 still treats repeats in its own way.
