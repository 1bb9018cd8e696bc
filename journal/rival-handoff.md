# Who decides the handoff: the ledger or the hosts

Since 0.3.0 [the hosts decide](hosts-decide.md). This entry tells of the design before that.

## The problem

A ledger write lies in every blackout. At rest that is a millisecond or two, but a saturated etcd
takes 40 ms, and an election takes most of a second.

## Options

**The ledger decides** (d698b59, kept). The verified destination proposes the commit, and runs when
it has read it.

**The hosts decide** (0458e66; f88013e is the same, but does not build). The destination says ready,
the source gives up its right and says go, and the ledger is told afterwards. A source that has not
said go resumes without asking. One that has asks the ledger for the commit, which breaks the tie
with a silent destination. A controller's abort decides nothing, since a go may be in transit; it
only has the hosts questioned.

## Numbers

`cargo run --release --example handoff`: eight guests of 4 MiB move back and forth among four hosts,
on a quiet virtual machine with 32 AMD EPYC cores. Three runs of each, in turn; ranges are over the
runs. Blackouts are the guests' own, in ms. Saturated means 2,048 other writers on the same etcd.

| Ledger | Moves a run | Decides: p50 | p99 | Longest stall | Records: p50 | p99 | Longest stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Embedded | 780–889 | 3.3–3.9 | 6.2–7.3 | 9 | 2.6–2.7 | 5.1–5.8 | 8 |
| etcd at rest | 585–673 | 5.1–5.7 | 9.1–10.5 | 12 | 3.0–3.2 | 5.9–6.3 | 9 |
| etcd saturated | 79–102 | 38–39 | 54–73 | 73 | 2.7–3.2 | 7.3–9.5 | 11 |
| etcd, leader killed 4 times | 1,773–1,931 | 5.8–6.1 | 14–15 | 1,058 | 3.1–3.2 | 6.5–6.8 | 11 |

While the leader died, 1 to 5 attempts a run aborted when the ledger decided, and none with the rival.

The rival wins every row. It then failed the simulator, which stopped at its limit of 20 failures.
In 19 of them a migration outlived its deadline, one by 12.6 s on a deadline of 3 s. The other
reported a guest as lost whose machine had not died. Without the rival, the same code ran 10,000 seeds
with neither failure (and four others, in guest creation and drains, since fixed).

## The choice

The ledger decides. The rival's fault is not a bug to be fixed. When both hosts are silent, nobody
can know whether go was said, so no controller may end the attempt, however healthy the ledger is.
That is P2. The rival as built also leaves an attempt open when only its source is silent, until the
destination gives up and says so; that part could be shortened. The wrongly lost guest was not
traced, since P2 had already settled the matter. No model of the rival was checked.

The price is 0.7 ms on the embedded ledger, 2.5 ms on etcd, and up to a second for a guest that is
sealed just as etcd's leader dies. The source probes the ledger before its final pause, so a guest
that comes later waits out the election running.

## Wrong guesses

- The rival adds a round trip between the hosts, so it was expected to lose to the embedded ledger's
  0.3 ms sync. It won there too.
- Most of the blackout was expected to be the ledger. With the ledger out of it, 2.6 ms remained:
  the steps between daemon and guest process, and between the two daemons.
