# Who keeps its power, and what a restart waits for

## The problem

[As first built](fencing.md), a cut asked the controllers and about ten hosts to knock, once. Scripts then cut three kinds of living host: one that received
nothing and still sent, one that a single other host reached, and one that came back while its agent logged in. And after an election, one dead daemon
held up every restart in the fleet. Only the chosen options were built, so the other figures are arithmetic.

## A host that only sends

No TCP connection completes, so no message of it arrives.

| Option | Verdict |
| --- | --- |
| A UDP beacon | It needs a port that firewalls do not open today, and a host of 0.4.0 sends none. |
| **Half-open connections at the controllers' kernels** | The host's own retries leave them. A controller reads its TCP table once a second, for a few seconds before a cut. |

Linux keeps such an entry for a minute, so a host that was deaf and then dies is cut that much later. NAT and SYN cookies [leave only a doubt](bugs/deaf-host-is-cut-behind-nat-or-syn-cookies.md).
Nothing shows for a deaf host whose daemon is dead, or which has lost its ARP entries: that one sends nothing.

## A host that few reach

| Option | Cost of one cut at 40,000 hosts |
| --- | --- |
| A larger sample | Still misses the one host |
| Call every host | 40,000 calls of 1.5 s each, most with a handshake |
| A tree of hosts that ask hosts | 40,000 handshakes, and a dead relay hides 200 |
| **The answers to heartbeats name the address** | About 30 bytes a heartbeat and a SYN from each host, for 9.5 s. Only a host that gets through makes a call. |

The knock by a few comes first, so a dead daemon never costs the whole fleet anything. A host of 0.4.0 does not knock.

## A host that returns

The knocks go on while the agent runs, and an answer kills it. The cut then lapses like any that has failed, which the model has as `AgentFails`.
No design recalls a command that the switch already has.

## A dead controller's cut

Keeping all guests off all hosts until it must have lapsed would stop the fleet for 95 s whenever a machine with a controller and an etcd member dies. Instead the
cutter tells the other controllers before it sends, and each restates that cut in a new era. At worst, that one host takes no guest for 95 s more.

## Sightings

A host that missed the roll call may have any guest, through a move or restart that the ledger forgot. But it cannot have one that has since been seen elsewhere
with the right to run. So while any host is absent, the roll call also looks for the guests whose records are new, and notes the revision up to which it has seen them all.

- My first plan was to count a guest as seen if its host had answered the roll call. But a move from before the election can settle afterwards, and put the guest on a host
  that it has left by a forgotten one. So can a late note of a recovery, a create or an audit. Guarding each writer would miss the next one. A revision covers them all.
- The model showed a restart beside the stopped copy of a forgotten move that had aborted. The guest had run since, so that copy is nobody's last. The rule for P6 now
  excepts just that, for a guest that was sighted.

A guest that dies before it is seen still waits for every host. That includes those of a host whose death causes the election.

## Racks and blackouts

A host's four neighbours now come from as many racks as the next 48 on the ring have. With two racks, the guest's own keeps two copies and the other three.

A restart that finds only copies from disks takes that for a blackout, and waits 30 minutes for keepers that are off or silent. Waiting costs little, since a held guest
is down too. I first looked for the keepers on the ring, but it drops hosts that are away, so the first host to boot knew of none.

## Epochs

A smaller jump would rest on a bound on commands between two copies of the stops, which nothing enforces. A guest whose epochs are used up is now booted afresh instead, under a new id.
