# What the fixes after 0.5.0 cost

`storm` and `crowd` take 10 to 12% more of the engine's CPU, `crowd` is a tenth slower, and a list of 600,000 guests takes five times as long.
Starved controllers no longer call living hosts silent. The fixes were timed together, so no cost was measured for one alone.
[The results](earlier-results.md#what-the-fixes-since-050-cost) have the figures of every run, and the method.

## What they show

- **`storm`:** every run after the fixes took more CPU than any before, and had a higher median pause. Earlier timings found 8% more CPU after 69 commits, and 42, 41 and 44 s against 37 at 63d40868.
  One pause took 546 ms, which was not traced.
- **`crowd`:** every run after the fixes was slower, took more CPU and refused more pauses than any before.
- **`night` and `local-disks`:** the medians lie within the earlier ranges. The slowest `night` was the machine's first run, [as in earlier timings](cost-of-the-fixes-after-0.4.md).
- **The swarm's `storm`:** the drain and the pauses lie within the earlier ranges. The controllers' peak memory rose by 9%.
  The list's cost was not traced. Its likely cause is that each page now [asks all its hosts](bugs/deleted-guest-is-listed-as-living.md) what they have deleted.
- **The swarm's `starved`:** no drain ended within 150 s, before or after. Whether moves ever ceased was not measured.

The machine's CPUs waited 19, 6 and 99 s for real ones in the turns of 0.5.0, and 68, 45 and 33 s in the others.
Under `starved` they waited 2 to 3 s in each first turn, and 1,200 to 1,800 s in the later ones, so its refusals say little.
