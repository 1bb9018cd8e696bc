# Orders that outlive the ledger

Guests and attempts can be rebuilt from the hosts that have them. A cordon, a drain and a retirement
exist only as records. `scenarios/faults.toml` wipes a drained host and, a second later, the ledger, and
the drain must go on under its id. All options here were reasoned about, and only the last was built.

| Option | Trouble |
| --- | --- |
| Each host keeps its own cordon and its drain's terms | A wiped host drops out of its drain, and a retired host cannot keep anything. |
| Each drained host keeps the whole order | 3,000 names on each of 3,000 hosts is about 100 MB, and a drain of one host has one copy. |
| Each order names its witnesses in the ledger | They must be replaced as hosts die, by a repair loop of its own. |
| **Each host keeps its own line, and five keep everything** | Five hosts get a few hundred KB on each change. |

The five are the first usable hosts in hash order, so every controller derives the same ones and
replaces a silent one without a write. Each line has a stamp, and the higher wins in both directions, so
restoring is a merge that can be repeated in any order.

A host ignores a lower version, and its heartbeat carries only that number. A counter in the ledger would
be forgotten with it, and the highest stamp misses a line that arrives late with a lower one. The version
is therefore a counter with a 20-bit fingerprint of the content below it. Any controller sees from a
heartbeat whether the host is up to date, with nothing about that in the ledger. One change in a million
goes unnoticed until the next; the cordon itself is compared in full.

A host that could restore other hosts' lines at any time could retire them. Those lines are accepted only
at its first audit, in the first minute of an incarnation.

## An empty ledger: new, or wiped?

A wiped ledger must not answer `not_found` or give a name away, and a new cluster must not make its first
user wait. The ledger cannot tell which it is, but hosts can: each is told a standing when it joins, so a
version above zero, or any guest, shows a past. Only then is there a catch-up. One hole remains: if the
first host to report is empty and was wiped too, a name can be doubled in the next second.

## Loss has one path

The first plan had `Stranded` mark a guest lost. But a ledger that forgot sees the same testimonies when the
guest has simply moved on to a third host. Attempts now only move placements. A guest is lost only when a
fresh inventory of its host lacks it, or that host is retired, and no attempt can still deliver it.
