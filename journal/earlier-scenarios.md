# The scenarios before 0.5.0

How fast the scenarios drain, with TLS on and every promise checked, beside their targets and the baseline commit. [lab.md](../testing/scenario/README.md) defines the figures.

## The scenarios

The worst of five fresh seeds, with the median in brackets, on two machines. A figure in bold misses its target.

| Scenario | Figure | Target | Newer machine | Older machine | Baseline, older machine |
| --- | --- | --- | --- | --- | --- |
| `night` | `ratio` | 1.05 | 1.036 (1.029) | 1.047 (1.040) | 1.18 |
| `night` | `blackout_ms.p99` | 5 | 4.8 (3.2) | **15** (11) | 38 |
| `night` | `stall_ms.max` | 10 | 4.8 (3.2) | **15** (11) | 38 |
| `night` | `lost_work.overall` | 1% | 0.07% | 0.19% | 0.34% |
| `night` | `lost_work.worst_guest` | 3% | 0.14% | 0.34% | 0.77% |
| `night-mixed` | `ratio` | 0.65 | 0.61 (0.56) | **0.80** (0.70) | 1.18 |
| `night-mixed` | `blackout_ms.p99` | 5 | **7.1** (5.5) | **15** (13) | 70 |
| `night-mixed` | `stall_ms.max` | 10 | 7.1 (5.5) | **15** (13) | 70 |
| `night-mixed` | `lost_work.overall` | 1% | 0.14% | 0.22% | 0.47% |
| `night-mixed` | `lost_work.worst_guest` | 3% | 0.31% | 0.58% | 1.45% |
| `hot` | `ratio` | 1.15 | 1.10 (1.09) | 1.10 (1.09) | 1.15 |
| `hot` | `stall_ms.max` | 30 | 3.6 (3.2) | 6.3 (5.9) | 8.1 |
| `hot` | `least_progress` | 10% | 15.2% | 15.2% | 13.3% |
| `hot` | `lost_work.overall` of the quiet group | 1% | 0.03% | 0.05% | 0.07% |
| `storm` | `ratio` | 1.15 | 1.03 (1.02) | 1.04 (1.03) | 1.40 |
| `storm` | `pause_executing_ms.p99` | 5 | **10** (6.6) | **12** (11) | 56 |
| `storm` | `stall_ms.max` | 50 | 8.0 (6.1) | 12 (7.3) | 40 |
| `giant` | `gbit_s` | 80 | **27** (88) | **52** (56) | 31 |
| `giant` | `blackout_ms.max` | 5 | 2.2 (1.9) | 3.9 (3.0) | 3.5 |

In all 50 runs no promise broke, no attempt aborted, no guest was lost and no pause was refused. `load_delivered` was at least 0.95.

Two figures without a target are worse than at the baseline, both where the machine has no idle core:

- In `storm`, `lost_work.overall` is up to 7%, and 28% for the worst guest, against none and 4%. Some of its guests write as fast as they can, and vCPUs give way to the daemons.
- In `giant`, `pause_executing_ms.p99` is up to 25 on the older machine, against 9. The copy uses 20 streams, and both hosts share the machine.

## Method

```sh
cargo build --release
testing/bench/warm.py 90
testing/bench/scenarios.py --each --median night night-mixed hot storm giant
```

Both are virtual machines with 32 AMD EPYC cores and 125 GiB, and ran nothing else. Every host, guest, controller and client ran on the one machine, over loopback, with the ledger and the snapshots on one disk.

| Machine | Processor and kernel | Commit |
| --- | --- | --- |
| Newer | AVX-512, Linux 7.3 | cdd138c |
| Older | AVX2, Linux 6.18. Its own host kept its cores waiting for up to 7% of the CPU time used. | ad3ea95; the baseline is a1649f7 |

The baseline ran on another machine of the older kind, in turn with commit b80dceb (`--program`). That host was quieter, and b80dceb's worst runs there were 1.038 and 10 ms for `night`, 0.70 and 30 ms for `night-mixed`, and 61 Gb/s for `giant`.

**Memory that a virtual machine's host has not backed costs about thirty times as much to touch.** The newer machine gives free memory back within minutes, which undoes `testing/bench/warm.py`. That is the likely cause of its first `giant`, at 27 Gb/s with 2.4 times the CPU. The other four gave 84 to 93.

## What bounds the misses

They share a cause, which is that all the hosts run on one machine. `night` keeps 13 of the newer machine's cores busy with the engine alone, and 18 of the older's, beside 342 vCPU threads.

| Miss | Bound |
| --- | --- |
| Blackouts and stalls | The last pages are a few dozen. A blackout is a chain of wake-ups across five processes, and takes about 2 ms for one guest alone. With some 40 running guests, the 99th percentile is the single worst, in which several of those probably waited for a core. `stillpoint migrate` prints the parts. |
| `night-mixed`: `ratio` | LZ4 halves the bytes, which would allow 0.51. Packing them for three hosts at once takes 24 of the older machine's cores. |
| `storm`: pauses | A pause crosses the client, a controller, a daemon and the guest, while 256 vCPUs that never sleep fill every core. Only a scheduling class that risks P1 [did better](gate.md). |
| `giant`: `gbit_s` | On the older machine a GB costs 3.7 CPU seconds across both hosts, so all 32 cores could not carry more than 70 Gb/s. [cost-of-a-byte.md](cost-of-a-byte.md) has the profile. |

The blackout does not grow with memory: `giant`'s 32 GiB guest stops for less time than the worst guest of `night`, where none has more than 2 GiB.

## Rollouts and racks

Five fresh seeds each of commit 9b5c23d, on a 32-core AMD EPYC virtual machine. The two rollouts ran at the same time. No move aborted,
and no promise or rule was broken.

| Scenario | `ratio`: target | Worst | Median | Moves a guest: target | Worst |
| --- | --- | --- | --- | --- | --- |
| `rollout` | 1.10 | 1.050 | 1.049 | 1.02 | 1.000 |
| `rollout-full` | 1.17 | 1.148 | 1.119 | 1.13 | 1.112 |
| `racks` | 1.15 | 1.084 | 1.077 | | 1.000 |
| `racks` with `shuffle_racks` | 1.15 | **1.167** | 1.115 | | 1.000 |

Eight cores are too few: `rollout` then takes 1.13 to 1.17, and `racks` 1.14 to 1.26. [The journal](idle-links.md) says where the time goes.

## Real networks

These ran through the lab's switch, on virtual machines with 8 cores that other tenants shared, in a release build of eec1ded without LTO. CUBIC was the hosts' default.

```sh
testing/bench/scenarios.py --each --median network lossy whole-rack
```

The worst of five fresh seeds, with the median in brackets. No promise broke, no move aborted, no pause was refused and no host was called silent. Headers alone make `ratio` 1.05.

| Scenario | `ratio` | Target | `stall_ms.max` | Target |
| --- | --- | --- | --- | --- |
| `network` | 1.092 (1.088) | 1.10 | **15.7** (14.4) | 15 |
| `lossy` | 1.134 (1.126) | 1.2 | 44 (41) | 75 |
| `whole-rack` | 1.131 (1.113) | 1.15 | **58** (45) | 50 |

In `network` a stall is two and a half round trips, the last pages and what is left of the queue. In `whole-rack` the switch itself was up to 33 ms late, since 32 hosts shared those 8 cores.

**A later build, a401f20, did worse on a busier machine**, where the switch was up to 2 ms late at p99, against 0.7. Whether the machine or the build is the cause is not known. Four seeds each:

| Scenario | `ratio` | `stall_ms.max` |
| --- | --- | --- |
| `network` | 1.084 to 1.098 | 13 to **17** |
| `lossy` | 1.125 to 1.184 | 40 to 48 |
| `whole-rack` | 1.125 to 1.137 | 50 to **97** |

Other paths with the first build, one run each:

| Scenario, changed | `ratio` | `stall_ms.max` | Also |
| --- | --- | --- | --- |
| `network` at 200 Mb/s | 1.09 | 17 | |
| `network` at 4 Gb/s and 0.3 ms | 1.12 | 9 | |
| `network` at 30 ms | 1.27 | 91 | |
| `network` with a buffer of 1 ms | 1.19 | 16 | 10% of the bytes cross twice. |
| `lossy` at 30 ms | 1.22 | 132 | |
| `lossy` with 1% loss | 1.15 | 51 | Two pauses were refused. |

One greedy TCP flow beside `network`'s drain, on the same link. Alone it gets 952 Mb/s. One run each:

| The flow, and the buffer | It keeps, in Mb/s | The drain's `ratio` | `stall_ms.max` |
| --- | --- | --- | --- |
| CUBIC, 50 ms | 460 to 930 | 3.0 | 73 |
| BBR, 50 ms | 350 to 510 | 1.9 | 23 |
| CUBIC, 5 ms | **100 to 140** | 1.3 | 13 |

Behind a short buffer, set `--link` or [`--page-dscp`](../docs/copy.md#dscp) to leave such a flow more.

On loopback, in turn with 0.2.1 (built with LTO) on one such machine, on warm memory. Five seeds each:

| Scenario | Figure | 0.2.1 | eec1ded |
| --- | --- | --- | --- |
| `hot` | `ratio` | 1.11 (1.10) | **1.16** (1.11) |
| `hot` | `stall_ms.max` | 13 (9) | **17** (13) |
| `night` with three hosts | `ratio` | 1.029 (1.026) | **1.050** (1.036) |
| `night` with three hosts | `blackout_ms.p50` | 3.1 (2.6) | **6.0** (4.7) |
| `night` with three hosts | `engine_cpu_s` | 17.8 (16.4) | **21.7** (19.0) |

On 32 cores (AMD EPYC, Linux 6.18, BBR as the default), both built with LTO, in turn on fresh seeds. Every run is given:

| Scenario | Figure | 0.2.1 | 6a4009c |
| --- | --- | --- | --- |
| `night` | `ratio` | 1.034, 1.034 | 1.033, 1.035, 1.038 |
| `night` | `blackout_ms.p50` | 3.8, 4.0 | **4.6, 5.0, 5.1** |
| `night` | `blackout_ms.p99` | 7.4, 7.5 | 7.5, 7.8, **8.8** |
| `night` | `engine_cpu_s` | 74, 75 | 66, 66, 68 |
| [`crowd`](earlier-fleets.md#a-crowd-on-one-machine) | `ratio` | 1.70 | **2.03** |
| `crowd` | `blackout_ms.p99` | 46 | **158**, and 2 aborts |

Other 32-core machines gave worse figures for 0.3.0. One gave 1.075 for `night`, against 1.043 for 0.2.1, and 0.72 for `night-mixed`.
One whose own host kept its cores waiting gave 1.064 and 1.152 for `night`, and 0.2.1 was not run there.

[governor.md](governor.md) has what each part gains.
