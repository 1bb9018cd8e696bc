# Who gets a scarce seat

**Problem.** In [the full night](where-the-night-goes.md), 3,000 sources shared 5,000 seats, and a source's link idled for 1.0 s between its copies, and in another run for 5.9 s.
A third of the sources always had one seat, so their next destination was prepared only after their copy had ended. A free seat went to the source with the most left,
even if that one's copy had just begun.

## Options

`lab swarm --hosts 1200 --controllers 2 --pauses 10` has the same scarcity: 90 sources and 150 seats. With `--link 80Gbit --prepare-time 300ms` the links are the limit,
at 22.8 s. Without those, copies do not slow each other and the seats are the limit, at 27 s. One run each, of a debug build on four cores of a busy machine.

| A source's second seat goes to | Links: the median source; the last, s | Between its copies, s | Seats: the drain, s |
| --- | --- | --- | --- |
| The one with the most left, as before | 25.0; 25.5 | 1.31 | 31.1 |
| The link that runs dry first | 24.2; 25.6 | 0.55 | **37.6** |
| **The same, looking 2 s ahead, less a fifth of the time that it has left to send** | 24.4; 25.2 | 0.79 | 30.7 |

The second row's guess of a copy's length is its memory over its link. Where that is wrong, nothing pulls a source back that has fallen behind. So the third keeps some of the first.
An idle link still comes before all of them. What is left of the gaps is mostly guests that cross faster than a destination is prepared.

On real processes, with `fleet.toml` cut to 24 sources and 40 seats, once each: the median source went from 1.10 to 1.07 times its floor, and its gaps from 0.39 to 0.23 s.
With a round trip of 50 ms the lab's switch was short of CPU, and the runs say little: gaps of 7.5 and 8.0 s before, and 11.5 and 3.1 s after, the first of those on a much busier machine.

## At full size it left stragglers

`swarm.py storm`, where the seats are the limit, took 35.9 s before and **38.2 s** with the third row (edf0a317), once each. The median source ended at 31.1 s and 99% by 33.7 s.
Ninety sources had been too few to show that tail. So the third row now holds only for a source that has sent about what its link carries, and any other goes by what it has left, as before.
That last step was not timed at full size. In the small swarm, the links' case then took 24.0 and 24.3 s at the median and 26.7 and 25.3 s for the last source, in two runs, and the seats' case 30.3 s.

## Not built

- **Preparing without a seat.** A prepared destination holds its memory and is a migration to every client, so `max_in_flight` would lose its meaning.
- **Planning a large drain in slices.** Planning 3,000 sources among 40,000 hosts takes 0.4 s, and the first copy begins after 0.5 s. The rest of a source's wait is the writing of 3,000 plans,
  cordons and first moves. Slices would gain a third of a second, and could fill the holes that a later slice needs.

## A wrong guess

[An earlier try](a-plan-that-learns.md) of the second row gained nothing, and I took the idea for dead. It had 14 or 16 seats for 12 sources, which leaves too few to prepare ahead in any order.
