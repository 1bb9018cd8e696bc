# One hot guest

## The problem

In `scenarios/hot-guest.toml`, one guest gets 1,500 of 8,000 pauses a second. Half of all pauses were refused, with no fault.

After each pause with a named try, the daemon read the guest's whole status, to learn whether its process was of an old release. A status carries
every hold. So the more pauses waited, the more each cost. The daemon now remembers that a process is of its own build.

## Measured

One run each, in the test profile, on 16 shared cores at a load of about 20. The second build also has [the directory](directory.md) and skips
the probe, and the three changes were not measured apart.

| | Refused | Pause p50, p99, ms | Drain over its floor |
| --- | --- | --- | --- |
| Before | 50,375 of 102,033 | 358, 1,433 | 1.37 |
| After | 0 of 79,100 | 42, 135 | 1.06 |
| A later build, at a load of 32 | 3,854 of 81,736 | 77, 645 | 1.09 |
| The same with `storm.direct`, at a load of 38 | 15,608 of 92,942 | 162, 891 | 1.24 |

No run meets the aim of 50 ms at p99. Whether the load or the build made the last two worse is not known. These holds have no time to live, so each also waits for its copy on other hosts.

A controller also keeps at most 2,560 commands under way for one host. Its guests could otherwise fill a whole lane between them.
