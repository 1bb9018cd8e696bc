# What the fixes since 0.3.0 cost

`stillpoint lab run scenarios/night.toml`, on release builds, three times each in turn, on 32 otherwise idle cores of an AMD EPYC:

| Build | Drain time over the floor | The engine's CPU seconds |
| --- | --- | --- |
| 0.3.0 | 1.247, 1.051, 1.040 | 122.9, 74.0, 72.1 |
| b00a066 | 1.055, 1.045, 1.081 | 77.4, 72.8, 74.4 |

The medians differ by less than either build's range. The first run was the machine's first.

The same for 9b65939, with two more scenarios. Each cell has the drain's time over the floor, and then the engine's CPU seconds:

| Scenario | 0.3.0 | 9b65939 |
| --- | --- | --- |
| `night.toml` | 1.220, 1.046, 1.038; 123.1, 71.2, 70.6 | 1.057, 1.060, 1.048; 77.8, 79.8, 70.0 |
| `storm.toml` | 1.029, 1.027, 1.028; 33.2, 34.4, 34.8 | 1.037, 1.043, 1.060; 38.1, 39.5, 37.2 |
| `rollout.toml` | 1.038, 1.037, 1.034; 94.8, 95.0, 91.5 | 1.036, 1.038, 1.039; 104.6, 105.9, 101.6 |

The storm is 1.5% slower, and it and the rollout take about a tenth more CPU.

And for ed24e37:

| Scenario | 0.3.0 | ed24e37 |
| --- | --- | --- |
| `night.toml` | 1.217, 1.052, 1.048; 122.1, 78.2, 75.6 | 1.054, 1.052, 1.044; 79.2, 76.4, 74.8 |
| `storm.toml` | 1.031, 1.076, 1.037; 34.3, 37.1, 36.5 | 1.048, 1.047, 1.049; 36.9, 39.8, 38.9 |
| `rollout.toml` | 1.036, 1.037, 1.036; 92.4, 93.7, 93.9 | 1.075, 1.071, 1.072; 108.0, 110.0, 103.4 |

And for b1478cf:

| Scenario | 0.3.0 | b1478cf |
| --- | --- | --- |
| `night.toml` | 1.220, 1.040, 1.032; 120.6, 71.6, 68.1 | 1.040, 1.042, 1.045; 74.7, 73.8, 73.0 |
| `storm.toml` | 1.035, 1.034, 1.028; 34.7, 36.0, 33.7 | 1.054, 1.051, 1.046; 36.6, 38.0, 37.3 |
| `rollout.toml` | 1.039, 1.035, 1.034; 93.7, 95.6, 87.9 | 1.071, 1.072, 1.071; 99.1, 100.9, 101.3 |

The storm is 1.6% slower and the rollout 3.5%, each with 8% more CPU. Which fix costs that was not traced. The swarm has not been timed, nor has etcd. Each bug's file has what its fix costs in availability.

The last fixes changed nothing that shows. On e00cd6d, `ratio` was 1.051, 1.039 and 1.046 for `night`, against 1.194, 1.040 and 1.033 for 0.3.0. For `storm` it was 1.049, 1.049 and 1.053, against 1.035, 1.025 and 1.027.

## An idle host daemon

The program grew, and a debug build's daemon that had sent one guest away kept 32 to 34 MB resident, against a limit of 30 MiB.
Most of that was code. It now unmaps its code again once guests have stopped coming and going. A first try watched only the list
of guests, and missed one that came and left between two looks.
