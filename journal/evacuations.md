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
| One controller plans and starts every move, counting in memory | In cc50eb3 | See [below](#elected-or-shared). |
| Each controller plans and starts its own hosts | In cc50eb3 | The same. |

The first two on a quiet 32-core AMD EPYC virtual machine, in turn, three runs each. The swarm is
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

## Elected or shared

Commit cc50eb3 has the other two behind `STILLPOINT_RIVAL`, and `cargo test -p stillpoint-swarm designs -- --ignored --nocapture`
measures them on a simulated clock: five controllers, 4,500 moves of 1 s, and 500 at once. A fault hits each controller in turn.
The last row is `lab swarm --hosts 4000 --copy-time 300ms` on 8 cores, three runs in turn.

| | Shared plans | Elected planner, shared moves (kept) | All elected |
| --- | --- | --- | --- |
| No fault: time, refused transactions | 40.2 s, 5,583 | 10.3 s, 581 | 10.3 s, 129 |
| Tight fleets blocked, of 20 | 14 | 0 | 0 |
| One view lags by 300 ms | 46 to 49 s | 20.5 to 22.5 s | 11.6 to 12.4 s; 18.1 s if it is the elected one's |
| One is frozen: time | 41 s | 11.0 to 11.5 s | 10.5 to 11.8 s |
| The same: most sources that idled for 1 s, of 300 | 195 | 20 | 229 |
| Real processes | 8.3, 8.3, 8.1 s | 9.7, 8.3, 10.0 s | 9.8, 10.8, 9.3 s |

Shared plans lose where destinations or room are scarce, since no controller sees the others' choices in time. They had no
tuning for that. Electing the mover too is better than I expected under lag, and it is the simpler design. It was not kept,
because one controller then launches and oversees every move, and its failure idles three quarters of the sources. Its limits
are also not exact while two think themselves elected, and no fence for that was built. It was not tried at 40,000 hosts.

## Small fleets against exhaustive search

The controller's test `small_fleets` drains 3 to 5 unequal hosts with up to 10 large guests, which end 90 to 98% full. Half have a
deadline too short to share a link. The planner and the choice of steps are real, and the wires are a model.

| Planner | Fleets | Over 1.25 times the best | Worst | Refused though possible |
| --- | --- | --- | --- | --- |
| A plan for each host | 300 | 12 | 2.31 | 1 |
| And a search for one schedule (bd8bc22) | 2,288 | 2 | 1.30 | 0 |
| First without making room | 6,118 | 2 | 1.97 | 0 |
| And no copy that could have begun earlier, in a longer search; on new seeds | 6,151 | 0 | 1.09 | 0 |

The search gives up after about half a second, so larger fleets can still miss. Its steps all go in one host's record, since
steps of two plans that wait for each other's room could deadlock.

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
