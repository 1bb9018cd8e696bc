# A daemon with a hundredth of a core

**Problem.** Without [priorities](priorities.md), `starved.toml` gave no report in 220 s. Before [moves outlasted stalls](outlasting-stalls.md), one run had a `ratio` of 4.2.

## Where the time goes

Neither to the set-up nor to the check. In a fifth of that scenario the healthy sources emptied, and the starved one had moved none of its six guests after 95 s.

Its daemon has one thread, which used all that it got: 450 ms in 45 s. A profile shows no spin, only ordinary calls with cold caches. So each turn of its loop takes 35 ms, and a final pause needs about ten.
A miss then stops the guest for 400 to 900 ms. Two of those spend the budget of 1 s in 10, and the move keeps its seat while it waits. Before, four tries came at once, and each abort began a new budget.

**That case is at the edge for every build.** On a busy machine, release builds of 0.5.1 and of d513a602 both moved no guest in 45 s. With 40 busy threads in place of 96, a development build moved all six in 14 s.

## Options

One source with six guests, beside 60 busy threads. One development build with a switch for each change, two runs each, ended after 45 s.

| | Time, s | Guests moved | Lifted pauses |
| --- | --- | --- | --- |
| As it was | Over 45, twice | 3, 0 | 17, 15 |
| No caution before a seal that can be taken back | 38, over 45 | 6, 1 | 9, 13 |
| **Streams on threads of their own** | 24, 33 | 6, 6 | 5, 9 |
| Both | 27, 22 | 6, 6 | 6, 5 |

A slow link's streams run on the daemon's thread, since waking another costs more than their pages. On a full core they take the share that the final pause needs.
So a host that reports lost time now gives each new stream a thread. Its first two copies begin before it knows, which the switch did not show.
Caution stays: dropping it gained nothing clear, and it also spares guests the stalls after go.

With 96 threads none of these moved a guest there in 40 s. That takes priorities, or a longer `max_blackout`.

## Wrong guesses

- That the naps which measure lost time used up the daemon's share. With a twentieth of them it was as full.
- That the first three tries' caution was the cause. Most misses ran out of time before it applied.

## At full size, afterwards

A release build on a quiet machine of 32 cores, with seeds 710 to 712. The first four ran side by side, on six or eight cores each. No earlier build ran beside it.

| Scenario | `ratio` | Aborts |
| --- | --- | --- |
| `starved.toml` with priorities | 1.31, 1.21, 1.15 | 0 |
| `starved.toml` without, once | **No report in 170 s.** 405 of 450 guests had moved. | 92: 77 named the link, and 11 a silent host |
| A third of its hosts with six guests each, without, twice | **No report in 60 s.** 54 and 56 of 60 had moved. | 2, 2 |
| `uneven.toml` | 1.14, 1.13, 1.13 | 0 |
| `night.toml`, on all cores | 1.20, 1.045, 1.047 | 0 |
| `hot.toml` | 1.088, 1.094, 1.092 | 0 |
| `lossy.toml` | 1.135, 1.115, 1.127 | 0 |

**So without priorities that night still does not end in time.** No abort named an overrun, and the 45 guests that stayed are as many as the starved sources have.
Which links were given up was not looked at. It may be the rule that ends a path which confirms no page for seconds, or the cost of a stream's new thread.
