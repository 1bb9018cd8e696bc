# What the fixes since 0.3.0 cost

`stillpoint lab run scenarios/night.toml`, on release builds, three times each in turn, on 32 otherwise idle cores of an AMD EPYC:

| Build | Drain time over the floor | The engine's CPU seconds |
| --- | --- | --- |
| 0.3.0 | 1.247, 1.051, 1.040 | 122.9, 74.0, 72.1 |
| b00a066 | 1.055, 1.045, 1.081 | 77.4, 72.8, 74.4 |

The medians differ by less than either build's range. The first run was the machine's first. `storm.toml`, `rollout.toml` and
the swarm have not been timed. Each bug's file has what its fix costs in availability.

## An idle host daemon

The program grew, and a debug build's daemon that had sent one guest away kept 32 to 34 MB resident, against a limit of 30 MiB.
Most of that was code. It now unmaps its code again once guests have stopped coming and going. A first try watched only the list
of guests, and missed one that came and left between two looks.
