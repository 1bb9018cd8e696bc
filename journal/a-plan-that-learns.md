# A plan that learns which hosts are slow

**Problem.** In [the full night](where-the-night-goes.md), most sources of the tail sent to three starved machines, and stayed with them. The plan changed only after an abort,
or after a finished copy had got under a quarter of its rate. That blamed the destination and its rack even if the source was the slow one.

## What was built

| Question | Chosen | Weighed, and not built |
| --- | --- | --- |
| Who stalls? | Each daemon times naps of 20 ms while it has a move, or after a late heartbeat. It puts its lost share in its facts, so the ledger tells every controller. | Heartbeats' lateness at the controller: one sample a second, and a starved controller would blame all its hosts. |
| Which end of a slow copy? | The source tries another host. If it is fast there, the first is slow for all. If it is slow to three, it is slow itself. | Comparing with the source's best: there is none at the start, and a source may become slow later. |
| A copy that is still running | Heartbeats carry its rate. A slow one is written to its attempt once, and every controller learns from that write. | Polling each source: thousands more calls a second. |
| Earning places back | A plan lists the slow hosts that it has left, and is made again at its source's next news once one is well. | Replanning all sources when a host recovers: work in proportion to the drain. |

Slow hosts have their own part of the planner's index. They are the idlest and the emptiest, so they would otherwise fill every sample.

## Figures

From the simulator, whose links carry a guest in a second. "Blind" is the same build with the findings switched off. Three seeds where there are three figures.

| Case | Blind | Learning |
| --- | --- | --- |
| One of three destinations carries a sixteenth; six guests | 47 s | 7.8, 9.3, 13.3 s, with two moves given up |
| One of four stalls and carries a third, and none is idle; 60 guests | 45 s by arithmetic | 22.6, 23.4, 24.4 s |
| A destination stalls, and a healthy one is idle: guests of ten that it gets | 10 | 2, 3, 3 |
| A source carries a sixth | | No destination is named. Two or three moves are given up in vain. |

With hops of up to 30 ms, each change by itself:

| Change | Without, s | With, s |
| --- | --- | --- |
| The second copy on a shared link begins a quarter of a copy later; 14 guests, `per_host = 2` | 14.10, 14.08, 14.13 | 13.84, 14.10, 13.85 |
| Spare seats go to the link that runs dry first; 12 sources with 14 seats | 11.10, 11.16, 11.39 | 11.14, 11.40, 11.44 |
| The same with 16 seats; 36 take 10.4 s | 10.66, 10.64, 10.90 | 10.65, 10.64, 10.94 |

The order of seats gained nothing, with one controller either, so it was taken out again. Its code is in "Steer drains away from hosts that stall or prove slow".
Among equal hosts, the one with the most left is probably also the one whose copy began first. Hosts of unequal size were not tried.

On real processes, `uneven.toml` with seeds 1 to 3, debug builds in turn on 8 cores that other work shared. The later build also has the moves that outlast stalls, and the two were not told apart.

| | `ratio` | The median source |
| --- | --- | --- |
| Before | 1.22, 1.24, 1.17 | 1.04 to 1.05 |
| After | 1.15, 1.15, 1.12 | 1.03 |

No destination is idle there, so one that takes a 16th guest needs 1.07 times as long as the median: 1.10 is about the least.

Eight VMs of 256 MiB at 10 Gb/s, once: the first page left after 0.13 s, the copies took 1.24 s, and the gaps between them 0.05 s in all. The queue of three already starts the next QEMU during a copy.

## Wrong guesses

- **That a host which loses half its time takes in half as much.** Buffers hide short stalls on a slow link. In `uneven.toml` such a host still took about 85%, and in the simulator nearly all.
  The first build planned by the lost share, moved half of its guests to links that were full already, and made a drain of 30 s take 33. Now lost time only
  breaks ties and gives a first guess, and the rate is measured.
- **That a copy's rate is its path's.** Queued copies take what the first leaves of the link's limit, so they share any narrower place. A slow source's last copy
  then looked three times as fast as its first, and four healthy hosts were blamed. A rate now counts times the source's copies, and only a copy that really went well clears a source.
- **That a slow host would clear itself.** It gets no copies, so it kept its mark for two minutes after a fault of five seconds. Hence the probation that doubles.
