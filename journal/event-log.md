# Where the event log lives

## The problem

Logs named no caller, and one rollout's lines lay on three controllers. The log must read the same from each, outlive restarts, be bounded, and add no
ledger write to a pause or a move.

## Options

Only the last was built, so the verdicts are arguments and not measurements.

| Option | Verdict |
| --- | --- |
| Each controller derives events from its watch, into its own file | One that was down must fill its holes from the others. Incarnations have no order, and a watch knows neither the time nor the caller. |
| One controller writes a batch each second | Its death loses a second, and a lone move causes a write. |
| **The ledger's records are the log, in the order of their revisions** | Every controller has them already. The price: a lost ledger loses its history, and the store grows by up to 96 MiB. |

- An edit's events are found by comparing its writes with the view, in one place, and stored in the same transaction. So an event is there exactly if its change is.
- A committed move stores nothing. Its settled record is the event, and about a thousand are packed into one value before they are trimmed.
- An abort does store a key, in the transaction that decides it. Its record may not settle until a dead host is back, and the morning's report must have it.
- A cursor has the event's time besides its revision. A ledger that went back uses revisions again, and a reader must not take the new history for the one that it has read.
- Each segment has a Bloom filter, and each drain's counts and worst blackout, so a query or a report unpacks few.

## Wrong guesses

- A segment was first due at 1,024 records. One record can hold a hundred events, so a test's 5,000 events were never packed. It now counts events.
- A living guest's deletion seemed to be written by its call. But the host waits until the ledger has it, so an audit always writes it. The host now passes the caller on.
- A settled record seemed final, but a late report adds figures. It then notes the revision that settled it, and keeps that place.

## With 600,000 moves

`time_the_log_with_600_000_moves`, in a build like the tests', with no HTTP and the ledger in memory. These are milliseconds of CPU, of nine runs.

| Query | Median | Worst |
| --- | --- | --- |
| The first 1,000, or a drain's | 5 | 6 |
| The last 1,000, after a cursor | 10 | 11 |
| 10,000 at once | 49 | 55 |
| One guest | 6 | 6 |
| One host | 15 | 17 |
| A kind or an actor with no event | 5 | 5 |
| The night's report | 120 | 128 |

On a machine with four times more work than cores, the report took 468 ms by the clock.

## Left

- "About a million events" is an estimate of 90 bytes each.
