# What the fixes after 0.4.0 cost

## The problem

Several fixes added work: [copies of stops](stops-outlive-their-host.md), [carried guests](carried-guests.md) and checksums in the ledger.
They were timed together, not one by one, and no VM was timed. Pauses had become six times slower, and `crowd` no longer ended in 75 s.

These are release builds on virtual machines of 32 AMD EPYC cores that ran nothing else. All hosts of a run share one disk.
"0.4.0" and "Fixes" ran in turn on one machine. "Third" and "Second", described below, each had a fresh machine of that kind, with no run of 0.4.0 beside it.
Every run is listed, in order. A machine's first `night` was always slow. No run that ended broke a promise.

```sh
stillpoint lab run scenarios/night.toml --json      # and storm.toml, crowd.toml
stillpoint lab swarm --hosts 2000 --copy-time 200ms
```

| Scenario | Build | Ratio | Aborts | Pauses refused | Pause p50, ms | Pause p99, ms | Blackout p50, ms | Engine CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `night` | 0.4.0 | 1.23, 1.06, 1.04 | 0 | 0 | 2.7, 3.2, 3.1 | 13, 11, 16 | 4.3, 6.4, 5.6 | 120, 78, 77 |
| | Fixes | 1.10, 1.08, 1.06 | 0 | 0 | 25, 19, 11 | 70, 50, 43 | 7.8, 7.6, 5.5 | 92, 88, 88 |
| | Third | 1.23 | 0 | 0 | 4.9 | 34 | 4.8 | 121 |
| | **Second** | 1.31, 1.06, 1.06 | 0 | 0 | 5.5, 4.4, 4.3 | 40, 42, 34 | 4.7, 4.8, 5.3 | 126, 85, 77 |
| `storm` | 0.4.0 | 1.05, 1.06, 1.04 | 0 | 0 | 5.8, 5.7, 5.6 | 18, 17, 16 | 3.9, 6.5, 5.0 | 37, 38, 37 |
| | Fixes | 1.04, 1.04, 1.05 | 0 | 0, 9, 0 | 34, 36, 33 | 101, 150, 126 | 13, 10, 8.9 | 62, 62, 61 |
| | Third, profiled | 1.04 | 0 | 0 | 12 | 52 | 6.9 | 53 |
| | **Second** | 1.25, 1.05, 1.04 | 0 | 1926, 0, 1 | 12, 10, 9.4 | 1034, 36, 58 | 6.6, 9.5, 5.8 | 62, 51, 52 |
| `crowd` | 0.4.0 | 2.59, 2.64, 2.64 | 1, 2, 1 | 1113, 1521, 1398 | 95, 70, 74 | 689, 609, 667 | 25, 21, 28 | 239, 234, 240 |
| | Fixes | All three were cut off after 75 s | | | | | | |
| | Third, profiled | 6.60 | 162 | 15818 | 151 | 1244 | 112 | 656 |
| | **Second** | 6.15, 4.97, 4.78 | 59, 29, 63 | 12962, 6173, 7521 | 115, 61, 88 | 1257, 1092, 1172 | 84, 58, 88 | 602, 475, 463 |
| Without its storm | Second | 2.75 | 1 | | | | 88 | 271 |

In the first round of "Second", which includes the last row, the machine's CPUs waited 82 s for real ones. In the other two they waited under 1 s.
They waited 11, 32 and 16 s in the rounds of 0.4.0, and 340, 22 and 69 s in those of "Fixes".

The swarm, whose hosts copy no stops, showed little change:

| | Drain, s | Controllers' CPU a migration, ms | Idle cores | A controller's peak, MiB |
| --- | --- | --- | --- | --- |
| 0.4.0 | 2.67, 2.70, 2.73 | 6.5, 6.5, 6.5 | 0.37, 0.39, 0.40 | 135, 141, 135 |
| Fixes | 2.76, 2.75, 2.61 | 6.5, 6.7, 6.4 | 0.43, 0.42, 0.40 | 157, 138, 157 |

## Options

Each pause without a ttl, and its resume, rewrote and flushed a file on five hosts.

| Option | Verdict |
| --- | --- |
| Answer from memory, and write later | A site's power cut would undo a durable stop. Not built. |
| **Write a mark, and then answer from memory** | Chosen. A host that finds the mark after a restart doubts its copy, and a recovery then trusts no disk. The mark comes off after 10 to 15 s of rest. |
| Mark at the third change ("Third"), or **the second** ("Second") | Most guests of `crowd` are paused seldom, so the writes before the mark count. |
| Mark at the first change | A lone suspension just before a site's power cut would come back with a hold besides. Not built. |
| Call two neighbours at once, and the others later | [Built since](cheap-stops-and-moves.md). |

"Second" also encodes the file once, not twice, and writes it with two threads, not four.

The price: if most of those hosts restart before a guest's stops have come to rest, and the guest is lost, it comes back held.

## Wrong guesses

- A mark at first took away only its own host's vote. A reviewing model showed that one rolled-back disk could then undo a stop. That was mended after these runs.
- The writes seemed to be the whole cost. `crowd` still takes nearly twice as long as with 0.4.0. Each change still makes four calls, each move writes on up to six
  hosts, and the other fixes' share is unknown. The profiles showed no single hot spot.
