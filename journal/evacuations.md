# Plan hosts, and let one controller do it

## The problem

A drain chose a destination for one guest at a time. With room for only some of its hosts it spent that room on all of
them, and none could be rebooted. It never made room for a large guest, and counted attempts into a host instead of
asking whether its link could carry them in time. A destination with a bad cable kept getting guests.

## The choice

Each host gets one record with all its steps, and the view counts those as reserved until an attempt takes over. The
record is not rewritten as moves are made, so a move costs the ledger what it did before.

| Who does what | Built | Why |
| --- | --- | --- |
| Each controller chooses each move | Until f76fdcc | It cannot promise that a host will finish. |
| One controller plans; each starts its own hosts' moves, with seats | Now | Hosts that compete for room must be planned together. |
| One controller plans and starts every move, counting in memory | No | It would remove seats and rations. It has not been measured. |

Both built designs on a quiet 32-core AMD EPYC virtual machine, in turn, three runs each. The swarm is
`lab swarm --hosts 4000 --copy-time 300ms`.

| | Move by move (f76fdcc) | Evacuations (74ce426) |
| --- | --- | --- |
| `night`: `ratio` | 1.283 (the machine was disturbed), 1.037, 1.039 | 1.056 (likewise), 1.038, 1.038 |
| Swarm: drain | 3.76, 3.59, 3.55 s | 4.06, 3.97, 3.96 s |
| Swarm: controllers' CPU a move | 6.4, 5.5, 5.7 ms | 7.6, 6.4, 6.9 ms |
| Swarm: dry run | 0.01 s | 0.05 to 0.07 s |

So the swarm's drain takes 0.4 s longer. Planning accounts for 0.05 s of that; the rest has not been traced.

A source still keeps up to three attempts recorded, and does not ask for its next move itself. That keeps `night` at
1.04. A controller whose view lags still slows the hosts that it keeps.

At ccd363b, on the same kind of machine, `racks` took 1.094, 1.093 and 1.095 times its floor, and with shuffled labels 1.080,
1.082 and 1.086. No move aborted, and no guest moved twice. The swarm of 40,000 was stopped after 160 s on a disturbed
machine, without figures.

## Fleets of unequal hosts

`cargo run --release -p stillpoint-planning --example fleets` rehearses rollouts through hosts of 128, 256 and 512 GiB,
with a third of the guests in spread groups. Times are modelled, with no link shared; planning was timed on a busy machine.

| Hosts | Full | Rolled, at once | `ratio` | Moves a guest | Planning |
| --- | --- | --- | --- | --- | --- |
| 60 | 85% | 60, 4 | 1.047 | 1.111 | 0.06 s |
| 60 | 95% | 60, 2 | 1.288 | 1.076 | 0.11 s |
| 240 | 95% | 240, 6 | 1.034 | 1.052 | 0.19 s |
| 40,000 | 85% | 3,000, 150 | 1.040 | 1.000 | 0.86 s |
| 40,000 | 95% | 3,000, 150 | 1.047 | 1.019 | 1.75 s |

The floor ignores room, and the second fleet has too little for two large hosts at once. A plain drain of 10 hosts in 240
at 95% made 1.6 to 1.9 moves for each guest, in five fleets, since no hole fits a guest of 32 GiB until one is made.

## What I had wrong

- I dropped the old preference for a destination that reports to the source's controller, as a relic of racing
  planners. With one lagging controller, 3,116 transactions were then refused, and 2,715 of them were two controllers
  recording the end of one move. The preference is back, as a tie-break.
- I meant to change a plan in one transaction. But two hosts that each want the room of the other's broken steps would
  then refuse each other for ever. Broken steps are dropped first, and their guests are planned at once, before any host
  that has not begun.
