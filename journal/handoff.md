# The handoff, and a ledger that forgets

Since 0.3.0 [the hosts decide](hosts-decide.md). This entry tells of the design before that.

## The problem

The right to run must pass from one host to another, and never be in two places. The ledger decides
by compare-and-swap: pending becomes committed or aborted, and the first write wins. That is enough
until the ledger comes back with an old or empty disk. It may have told the destination
"committed", with the reply still in transit. If it now tells the source "aborted", the guest runs
twice. An embedded ledger cannot tell a current disk from an old one, so every restart is suspect.

## Options

| Option | What it needs | Why not |
| --- | --- | --- |
| Treat an unknown attempt as aborted | Nothing | The double run above. |
| Number the ledger's incarnations, and have hosts fence off older ones | An order on incarnations, and a fence in every guest process | With an empty disk there is no counter. A clock can jump, and the highest number may be known only to a host that is silent. |
| Bind guests to a random incarnation by a handshake, and restamp each record | Both hosts' answers before any old record is used | Reasoned through and dropped: after a plain restart, even a recorded abort could not free a source whose destination had gone. |
| **Only the incarnation that recorded an attempt may choose its verdict** | A random id at each start | Chosen. |

## The rule

A later incarnation never chooses. It questions the hosts, and records a fact that a guest process
has made irrevocable:

- The source's process says that the attempt can no longer seal: aborted.
- The destination's process has ended its copy without running: aborted.
- The destination's process took the right: committed.

Questioning makes the fact true. An unsealed source abandons the attempt, and a destination that
has not taken over shuts it out. A "committed" that is still in transit races with that shut-out
inside one process, under one lock, and the loser is refused.

So every recorded verdict is safe to act on for ever. No message needs an incarnation, no guest
process needs a fence, and an old controller that thaws beside a new one does no harm. The rules
are two short files, `handoff/src/ledger.rs` and `handoff/src/host.rs`.

The host's rules look only at the guest process's tenure and the last ruling. A daemon that adopts
a copy in mid-attempt enters the same loop as the daemon that began it, so there is no separate
recovery code to go stale.

## What it costs

- A restart of the embedded ledger aborts the attempts that were pending. Drains retry them.
- A sealed source whose destination has no trace of the attempt cannot learn, from a restarted
  ledger, whether the guest ran there and then died, moved on or was deleted. It does not resume.
  It saves its copy as a snapshot, and the guest is reported lost unless a host shows it alive. That
  takes a loss of power on the destination and a restart of the embedded ledger, both inside one
  switch-over. Resuming would usually be right, and sometimes a double run. To keep the case that
  narrow, a destination writes down the attempts that it has shut out; the note only spares
  waiting, and losing it is safe.

[Another entry](rival-handoff.md) measures a handoff in which the ledger only records.

## Wrong guesses

The model checker ran on these rules within minutes of their being written, and found two double
runs.

1. *If neither host knows the attempt, nobody is left to act on an abort.* A retired host counts as
   knowing nothing, but may be alive with a sealed copy. In 15 steps the guest moved on, the ledger
   forgot, the source was retired, and its request in transit was answered "aborted". A verdict that
   rests only on ignorance is now marked as presumed, and lets no copy run.
2. *A source that is sealed for a later attempt has plainly abandoned the earlier one.* It had, but
   it wrote that down nowhere. After the later attempt aborted, a delayed order began the earlier
   one again (17 steps).

Before the model, the first sketch took "the destination has nothing" as proof of an abort. A guest
that has gone from A to B to C leaves nothing on B either.
