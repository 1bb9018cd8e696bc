# The hosts decide the handoff

## The problem

Version 0.2.1 could run one guest on two hosts. The embedded ledger took an abort and failed its sync, the
destination got a grant from memory, and after a restart the source read the abort and resumed. One line closed
that hole (26faeeb), but not its kind: a guest's right to run rested on a store that can forget. The grant, the
unsynced write and the trial of etcd's disks all existed to keep such a store from deciding twice. A slow ledger
also stopped guests, since its write lay in the blackout.

## Options

| | Mend the ledger's decision | The source asks the ledger to commit | The hosts decide, after a clearance |
| --- | --- | --- | --- |
| A ledger that loses a write unnoticed | Runs a guest twice | Runs a guest twice | Cannot |
| A ledger call in the blackout | Yes | Yes | No |
| An outcome while both hosts are silent | By the deadline | By the deadline | Late, once cleared |
| Built | 0.2.1 | No: its model failed | Now |

[An earlier rival](rival-handoff.md) let the hosts decide without a clearance, and lost because any migration
whose two hosts fell silent stayed open. The clearance narrows that to the end of a move.

## Numbers

`cargo run --release --example handoff`: eight guests of 4 MiB move back and forth among four hosts, on a virtual
machine with 32 AMD EPYC cores that ran nothing else. Three runs of each build, in turn; ranges are over the runs.
Blackouts are the guests' own, in ms. In one run of each build the machine waited for its host's CPUs, and those two
runs give the top of most ranges on etcd.

| Ledger | 80be80e: p50 | p99 | Longest stall | 33435bc: p50 | p99 | Longest stall |
| --- | --- | --- | --- | --- | --- | --- |
| Embedded, one guest | 1.6–1.9 | 2.1–2.6 | 2.7 | 1.5–1.9 | 2.0–2.7 | 2.8 |
| Embedded | 2.3–2.7 | 4.5–4.8 | 6.8 | 2.6–2.9 | 4.9–5.6 | 7.0 |
| etcd at rest | 8.2–19 | 12–48 | 63 | 2.7–3.0 | 4.4–5.4 | 6.4 |
| etcd, saturated | 32–57 | 56–183 | 183 | 3.1–8.1 | 8.3–28 | 28 |
| etcd, leader killed 4 times | 8.4–9.0 | 14–26 | 995 | 2.6–3.0 | 5.3–11 | 16 |

While the leader died, 1 to 4 migrations a run aborted before, and none now. The saturating writers share the
machine with the hosts, which is the likely cause of what is left of that row.

The same example on 8 cores, with 80be80e and 39f454e in turn three times:

| Ledger | 80be80e: p50 | p99 | 39f454e: p50 | p99 |
| --- | --- | --- | --- | --- |
| Embedded | 4.0–5.2 | 8.5–12 | 5.4–7.9 | 12–19 |
| etcd at rest | 11–16 | 21–30 | 6.1–8.0 | 16–21 |
| etcd, saturated | 51–65 | 102–111 | 6.6–11 | 21–41 |

The three medians are now alike, but the embedded ledger's is 1.4 to 2.7 ms worse than before. The moves' own reports place it. These are medians of 60 moves
of one guest, three times in turn on 8 cores, in ms:

| Build | Blackout | Last pages | Seal | Handoff |
| --- | --- | --- | --- | --- |
| 80be80e | 3.2–3.5 | 0.6 | 0.2 | 2.3–2.4 |
| cdceb11, with this handoff | 3.5–3.6 | 0.4 | 0.3 | 2.6–2.7 |
| 8f2e615, without LTO | 4.5 | 0.5 | 0.3 | 3.4–3.5 |

So the design costs 0.3 ms, and something later adds 0.8 ms to the same step. Only the last build lacked LTO, so that may be part of it. Which change it is, is not known.

## What it costs

- About 0.3 ms on the embedded ledger under load. Its grant came from memory, and go makes one more trip between
  the source's threads than the grant did.
- On a real network the guest is stopped for two and a half round trips between the hosts: last pages, state and
  ready, then go. Sending the state with the last pages would save one.
- One more TLS handshake for each pair of hosts, for the deaf destination below.
- An outcome can be late, or differ from `landed`. `docs/guarantees.md` has the two cases.
- If the destination's machine dies between ready and go, the guest is saved. A ledger that had not granted could have resumed it.

## Choices within the design

**Who marks.** With marks made by the daemon alone, a copy that is killed or hangs just before it runs counts as
one that ran, and the guest is saved or stalls. So the process swaps `ran` and `kept` itself, in a word that both map.
A file in the data folder would do, but a page fault on it can wait for the disk. It is in `/dev/shm`.

**No second try after a seal.** A retry would need the destination to drop its state and take pages again, and every
mark to name its hold. Only one round trip lies between the seal and ready, so the migration aborts instead. Pauses that are slow
before the seal are still tried again.

**No id for the destination's copy.** A second copy under one attempt could renounce for a first that ran. Instead of an id in
every message, `prepare` names the daemon's run. A restarted daemon refuses it and names its own, and the controller asks again.

**`recalled`.** If the daemon marked `kept` for a hung process, the destination would end its copy, and a kill of that
process would lose the guest. `recalled` says that the source will never give, and leaves `kept` to the process.

**A renunciation is not at once an abort.** The source may turn out to have died sealed, and the copy then runs. So the
ledger waits for the source until the deadline. Only a source that is silent for that long gives an abort that a move follows.

**A deaf destination.** Its ready is never acknowledged, so after a retransmission TCP sends nothing more on that stream, and it
cannot dial. The connection to its controller is jammed whenever a heartbeat went first. It therefore opens a connection to the source
beforehand and keeps it idle, and renounces on that. For the same reason it asks nothing while it is ready: the source does the asking.

## Wrong guesses

- I first had `died` as marks of their own. A flag that is read before the mark is enough, and keeps whether the source had said go.
- A deletion woke the registry's waiters, of which it was one. The simulator reported the spin within 200 seeds.
