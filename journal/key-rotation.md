# Rotating the keys

## The problem

The authority and the token key were fixed for a cluster's life, and a node's key changed only by `join --replace` and a restart.
A rotation is the easiest way to lock a fleet out. It can be interrupted, nodes are down, and the ledger may come back empty or old.

## Options

Only the last of each table was built; the others were reasoned about.

| Where a rotation's state lives | Trouble |
| --- | --- |
| In files that the operator copies, with restarts | Nothing checks that every node has one step before the next. |
| In the ledger | An old ledger takes keys back, and an empty one must be reached with keys that it has forgotten. Secrets would enter etcd. |
| In each identity folder, under a version number | Two controllers can make the same version. |
| **In each identity folder, as a keyring that only advances** | Two rotations at once leave a spare set until the later is finished. |

A keyring is a set of keys and three marks: which signs tokens, which signs certificates, and which is the oldest still trusted.
Copies merge by union and maximum. A mark is raised only after every node has stored the step before, so it is safe wherever it arrives.
The ledger only says who the nodes are, and must know that its list is whole.

| A host that is away | Trouble |
| --- | --- |
| The old authority signs the new | The host can then check others. They can check it only by trusting the old authority for ever. |
| Controllers pin its old certificate | An empty ledger forgets the pins, and the host cannot check the controllers. |
| **The step is refused, unless the host is named** | A named host needs `join --replace`, which now goes by the cluster's id. |

Both keys rotate together. They lie in one folder and leak together, and one procedure has half the states of two.
Clients see one boundary: all that worked goes on working until `finish`.

A node asks whether it needs anything, but the answer carries nothing. The controller dials the address that the ledger lists. The new certificate copies the
old one, whose key must sign the request. Using the host's current generation instead would let a thief who renews just after a revocation skip it.

Certificates still [do not expire](certificates.md). So renewal by age shuts out no thief by itself. It bounds how long one key is in use, and
shows a read-only folder before a rotation needs it.

## What was left

The first token key goes on signing [the record](signed-record.md). A lost ledger must take entries of any age, and a verifier that keeps
every old key is no safer than one key. etcd's authority got [a rotation of its own](rotating-etcds-authority.md) later.

## Figures

One controller and 20 hosts on one loaded machine, in a debug build, went through ten rotations in a row. `rotate` took 196 to 511 ms, and `finish` 177 to 580 ms.
Beside them, all 508 pauses and 238 moves succeeded, no host fell silent, and a copy of 367 MiB that began before the first committed.
A rotation visits each node seven times, 64 nodes at once. It was not run on a large fleet.

With one controller and three hosts, a random daemon was killed during each of 40 commands, and the ledger was deleted six times. That interrupted 27 of them.
Each succeeded when it was run again, and no node was shut out.

## Wrong guesses

- *New handshakes are enough.* Heartbeats keep a connection open for ever. A server now checks the caller's certificate again when its authorities change,
  and a caller moves to a new connection first, so no honest call fails.
- *A key and its certificate can be written one after the other.* A crash in between leaves a node that cannot start. The key's file now has both.
- *A client takes a bundle of authorities.* Release 0.4.0 reads only the first, so the oldest comes first.

**Tests.** `wire/keys/tests` restarts every node from its disk after each message of a rotation. `testing/system/setup/keys.rs` runs real daemons.
