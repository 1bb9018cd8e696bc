# The signed record, and a ledger that does not know

Guests and attempts can be rebuilt from the hosts that have them. The list of hosts, cordons, drains,
retirements and tokens exist only as records. In 0.2, five hosts kept an unsigned copy of the first kinds,
heartbeats swapped the revoked ids, and each controller guessed from timers whether its ledger had caught up.
Outside checks broke all three on real processes:

- An edited `notes.json` on one host retired another, live host.
- A revocation was acknowledged up to a heartbeat before any host had it, and was lost with the ledger.
- A controller that started late took the rebuilding for done, said `not_found`, and started a guest twice.
- Nothing listed the hosts, so a silent one was forgotten, and could be neither waited for nor revoked.

## Who carries what

Only the last option was built.

| Option | Entries on a host, at 40,000 hosts | Trouble |
| --- | --- | --- |
| Every host carries everything | 40,000 | Each cordon goes to 40,000 hosts. |
| Five hosts carry everything | 1, or 40,000 | Five silent hosts hide all others, and nothing shows that they were the five. |
| Fixed shards | 40,000 / shards | It takes a count of the shards, and a rule to split them as the fleet grows. |
| **A ring: each host carries up to the sixth host after it** | 6 hosts, and its part of the drains and tokens | A host that falls silent changes six others' shares. |

The ring also proves that the list is whole. Each host names the next five, so one answer leads to all
(`in_a_fleet_of_40000_each_host_carries_six_and_one_host_leads_to_all`). Revocations go to every host, since
each judges tokens by itself.

An entry holds the ledger's own bytes and is signed when it is first sent, so writing to the ledger costs no
signature. A heartbeat carries four digests, and a difference starts an exchange in both directions. On equal
versions the ledger wins. A retirement outranks every later stamp, since a cordon that was ordered in ignorance of it
would otherwise undo it; taking the name again raises the rank further.

With 40,000 lightweight hosts, 120,000 guests and three controllers on a simulated clock (1 ms a call, 3 ms a write), a
ledger that was lost with 2,000 of the hosts took changes again after 13.5 s, 55,287 writes and 269,800 calls. It listed every host
and all 4,000 cordons (`a_lost_ledger_gets_back_40000_hosts_and_their_cordons`). With 500 hosts it took 3.9 s.

An empty ledger that no host has reached looks like a new cluster's, and must take tokens so that the first host can be invited.
A mark that hosts had once joined would lock the administrator out if all were gone. Controllers keep the revoked ids beside their
key instead.

At first a host that carried nothing ended the wait, so that a new cluster was ready at once. That was wrong. The audit wiped
the ledger and one host together, and when that host reported first, living guests were `not_found` in 2 tries of 6, cordons
were gone, and a repeated create started a second guest. Now every first answer starts a gathering. It costs a new cluster
two seconds, once. A marker that `init` leaves would save them, but an old disk would bring the marker back.

A bare floor for ended drains would also bury a drain that is older than the floor and still runs. The floor
therefore lists those.

## When absence is known

Waiting for every host before doing anything would stop a fleet that always has a dead host. So there are two
steps, both in the ledger. Gathering ends when no host has turned up for two heartbeats, or three if one is
missed, and then changes go ahead. Only answers that say "it is not there" wait for all hosts.

The first plan ended gathering as soon as every known host had answered. That is wrong when the first to answer
was away while others joined, so the quiet time always applies.

A guest that its host lacks could stay `live` in the ledger until all have answered, but its host could then never
be drained. It is recorded as lost at once, and `View::is_lost` decides whether that may be said. It may
if the host was seen with all its guests in this incarnation, so a crash is still reported while another host is down.

An excuse lasts for one incarnation. One that lasted until the host's return would come back with an old disk,
although the host had since returned and taken guests.

## A new create, or a repeat?

A repeat must wait for the silent host that may run its guest, and a new create must not. An empty ledger cannot
tell them apart, and the server gives every create a request id.

| Option | Trouble |
| --- | --- |
| The client says that it is a first try | Programs written for 0.2 do not. |
| A host's entry lists its guests | It changes with each of 45,000 moves a night, and lags each by a heartbeat. |
| A signed entry for each guest | 600,000 more signatures, checks and writes in each rebuild. |
| **Hosts carry hashes of the names in their sectors, and are asked** | A create takes one more round trip. |

The hashes never enter the ledger and can only make a create wait, so they need no signature. At first only a ledger
with every answer handed them out. A cluster that was upgraded with one host down then never had any, and after a loss every
create waited; the test on 0.1.0's data showed that. A host without names now gets them from any ledger that was not lost.

A host that was down at a create then told an empty ledger that the name was free, and the repeat started a second guest.
Such a host sees just what one sees that has missed nothing. So a daemon vouches for names only once a ledger has confirmed them,
and after a loss of the ledger with a restart of every carrier, creates wait for absent hosts. Telling a majority of the carriers
would avoid that wait, but every create would then wait whenever three of six are down.

## What no design avoids

If every host that was told of something is silent when the ledger is lost, it is unknown until one returns. In a
cluster of two, a retired host that comes back alone looks exactly like a good one whose neighbour is down. An empty ledger
takes a host's own entry only after another host has given it, or gathering has ended, which covers
neighbours that are merely late.

## Loss has one path

A ledger that forgot sees the same testimonies when a guest is stranded as when it has moved on to a third host. So a
guest is recorded as lost only when a fresh inventory of its host lacks it, or that host is retired, and no attempt
can still deliver it.
