# Figures that cannot flatter

## The problem

Every later version is measured against the baseline with the same report, so its definitions had to
be right first, and wrong only in the direction that hurts. The interface fixes what each key means.
It leaves open how to measure it, and most of the obvious ways make the engine look better than it
is. Unless a number is given, the options below were reasoned about and not built.

## Choices

| Figure | The obvious way | What it would hide | Chosen |
| --- | --- | --- | --- |
| `drain_s` | The controller's own time of completion | The time until an operator can know | The return of the first poll that shows it. A check of the process table follows, so "safe to reboot" is not taken on trust. |
| `pause_ms` | Send the next pause when the last has returned | Nearly all of a stall: one slow call instead of hundreds | Open-loop, timed from when each call was due, refusals included. |
| Due times | The runtime's timer | Nothing, but it rounds up to a millisecond, a fifth of the 5 ms target | A thread of its own. |
| Arrivals | Poisson | Nothing, but `night` lasts 4 s and asks for one snapshot a second, so the load would be 4 ± 2 | One call at a random point of each slot. Calls still bunch in pairs, but less than Poisson ones. |
| Reboots in `load_delivered` | Reboots over running time divided by the mean | Nothing, but `night` expects about 30, give or take 5, so a perfect run would often fall under 0.95 | Reboots that ran, over those whose drawn time came. |
| Writes in `load_delivered` | One share over all guests | A small group that starves beside a large one | The worst group. Not the worst guest: at 4 writes a second, one write is 25%. |
| `lost_work` | Missed over asked-for writes between two readings of the meter | Reading 45,000 meters takes seconds, in which guests run undisturbed and dilute the loss | All writes missed in the period, over those asked for in the drain's share of it. |
| `lost_work.overall` | Total made over total asked for | A `max` guest that speeds up on an empty host pays for the others' losses | Each guest's loss is floored at zero first. |
| Percentiles | Interpolated, or from a histogram | The worst of 45 guests | Nearest rank, so p99 of fewer than 100 values is the maximum. |
| A drain that fails | The time until giving up | That it failed | `drain_s` and `ratio` are null. |
| Snapshots | Fetch each through the API | Nothing, but the engine would be charged for the check | Read in place on one machine; fetched only when attached. |

## What still needs care

- **`stall_ms.p50` can be 0.** It is a spread over all guests, and a guest that was held or asleep
  when it moved was not kept back. In `storm.toml` most are: the median is 0 and the maximum 16 to
  25 ms. The time for which such a guest's resume waits for the switch-over is in no guest's figure;
  pauses wait as long, and `pause_ms` has those.
- **`peak_in_flight` counts a copy from its first page to its last.** The baseline overlaps the end
  of one copy with the start of the next two, so `night` shows 9 for three hosts.
- **A cold machine is slower.** On a fresh virtual machine the baseline's first `night` had a ratio
  of 1.46 and took 142 s of engine CPU; the next two had 1.09 and 1.10, with 82 s. The hypervisor
  underneath backs memory on first touch. The run does not warm it, since an operator's destination
  may be cold too.
- **The run shares the machine** with what it measures. Its polls and its storm take CPU from the
  engine, and the controller's time spent on them is in `engine_cpu_s`.

## Changes since the baseline

While more than 500 guests are left, and more than two a host, the run polls every 100 ms instead of
every millisecond: showing a drain of thousands of hosts holds up the controller. The end is polled as
before. No scenario that was measured on the baseline has that many guests.

## Wrong guesses

The first version waited 30 s for an unreachable guest in each of three closing steps. A guest that
dies with its host, on a ledger that is then wiped, is never reported lost, only unknown. So a drain
of 19 s was followed by 90 s of waiting. The steps now share one period of grace.
