# Results of 0.5.0, and of early builds of 0.6.0

This was the manual's page of results until [0.6.0 was measured](../docs/results.md). All are of release 0.5.0, apart from [what the later fixes cost](#what-the-fixes-since-050-cost). **Bold marks a miss.** TLS was always on, and no run used KVM: the VMs' vCPUs were emulated.

Unless a row says otherwise, it is of a release build on a virtual machine with 32 AMD EPYC cores, 128 GiB and Linux 6.18, which ran nothing else.
All hosts, controllers, etcd members and clients shared that machine. [testing/bench](../testing/bench/README.md) has the methods, and
[testing/scenario](../testing/scenario/README.md) defines the figures. `ratio` is the time taken over the floor, the least that the links and limits allow.

## What the fixes since 0.5.0 cost

Release 0.5.0 and 63d40868 took three turns each, alternately and with no warm-up. For `starved`, the later build was f6514299, and for `storm`, b8556596. Later fixes were not timed.
The commands are those of the next two sections. Every run is listed, in order. No scenario broke a promise, or lost or left a guest.

| Case | Figure | 0.5.0 | With the fixes |
| --- | --- | --- | --- |
| `night` | `ratio` | 1.235, 1.041, 1.048 | 1.039, 1.045, 1.054 |
| | Engine's CPU, s | 121, 69, 69 | 76, 66, 70 |
| `storm` | `ratio` | 1.031, 1.028, 1.030 | 1.031, 1.032, 1.029 |
| | Engine's CPU, s | 40, 38, 37 | 42, 42, 40 |
| | Pause p50; p99, ms | 19, 19, 16; 57, 56, 53 | 24, 22, 20; 61, 59, 69 |
| | Longest pause, ms | 99, 79, 97 | 546, 95, 120 |
| `crowd` | `ratio` | 2.42, 2.29, 2.23 | 2.49, 2.52, 2.61 |
| | Engine's CPU, s | 233, 214, 215 | 240, 243, 253 |
| | Pauses refused, % | 4.7, 4.4, 4.6 | 6.3, 5.8, 9.2 |
| `local-disks` | `ratio` | 1.249, 1.168, 1.085 | 1.085, 1.085, 1.236 |
| Swarm of 40,000, `storm` | Drain, s | 35.8, 34.2, 38.5 | 35.5, 34.9, 34.8 |
| | Pause p99, ms | 44, 37, 96 | 61, 48, 35 |
| | A list of all 600,000 guests, s | 4.0, 3.0, 3.3 | 17.9, 19.0, 17.6 |
| | A controller's peak, MiB | 1,238, 1,218, 1,230 | 1,356, 1,340, 1,287 |
| Swarm of 40,000, `starved` | Drain | Not done in 150 s | Not done in 150 s |
| | Living hosts called silent at the end | 178, 166, no answer | 0, 0, 0 |
| | Longest pause, s | 1.45, 1.54, 1.48 | 1.46, 1.46, 1.48 |
| | Pauses refused, % | 3.3, 45, 27 | 3.0, 6.6, 22 |

[The journal](cost-of-the-fixes-after-0.5.md) says how steady the machine was.

## Drains and rollouts

```sh
stillpoint lab run scenarios/night.toml --seed 1 --json    # crowd: add --ledger etcd --controllers 3
```

Three fresh seeds ran in turn with release 0.4.0. No promise broke, and no guest was lost or left. Outside `crowd`, no move aborted and no pause was refused.
The build was close to f7c718cb, and so lacks this release's last bug fixes. Only `local-disks` has real VMs; the others' guests are stand-in processes.

| Scenario | Figure | Target | 0.5.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| `night`: 15 busy guests a host, 10 Gb/s | `ratio` | 1.04 | **1.042, 1.041**, 1.038 | 1.059, 1.046, 1.052 |
| | Engine's CPU, s | Half of 0.4.0's | **63, 65, 65** | 75, 75, 79 |
| | Blackout p99, ms | 5 | **7.3, 8.1, 9.2** | 9.9, 12, 17 |
| | Pause p99, ms | | 51, 26, 51 | 10, 12, 13 |
| `giant`: one guest of 32 GiB | Gb/s | 100 | **68, 68, 69** | 61, 65, 56 |
| `storm`: 5,000 pauses a second | `ratio` | 1.04 | 1.025, 1.030, 1.032 | 1.058, 1.052, 1.057 |
| | Pause p99, ms | | 42, 50, 31 | 18, 18, 17 |
| `hot-guest`: one gets 1,500 of 8,000 pauses a second | Pause p99, ms | 50 | 26, 34, 29 | 5.2, 5.4, 6.4 |
| `crowd`: 3,000 small guests, 400 hosts | `ratio` | 1.3 | **2.24, 2.50, 2.27** | 2.92, 3.05, 2.97 |
| | Aborts | 0 | 0, **1**, 0 | 6, 4, 4 |
| | Pauses refused, % | 0.1 | **3.0, 6.2, 4.4** | 5.1, 5.6, 6.4 |
| | Engine's CPU, s | A third of 0.4.0's | **201, 233, 215** | 267, 273, 286 |
| `rollout`: 40 hosts, 4 at a time | `ratio` | 1.04 | **1.068, 1.069, 1.068** | 1.072, 1.071, 1.070 |
| `rollout-fleet`: 200 hosts, 20 at a time | `ratio` | 1.2 | 1.126, 1.140, 1.136 | Not run |
| `local-disks`: 10 VMs with their disks | `ratio` | 1.20 | 1.136, 1.082, 1.079 | Cannot move them |

**Pauses are slower than in 0.4.0,** and `rollout` takes a quarter more CPU, with blackouts 3 ms longer at p99. A stop now [waits for its copies on other hosts](cheap-stops-and-moves.md).

On a machine that other work overloaded, `local-disks` once took **1.51**. There, in one run each of `storm` and `hot-guest` on an earlier build, pauses **overran the promised 2 s**.

## The control plane

```sh
testing/bench/swarm.py storm quiet short starved largest
```

Five real controllers and three members of etcd 3.4 move 45,000 of 600,000 guests among [40,000 simulated hosts](../testing/swarm/README.md). A process could open 20,000 files.
Each figure is one run. The earlier one came before [the last fixes](starved-at-full-size.md), on a slower machine.
`quiet` took 34.9 s; separate runs of 0.4.0 took 75 to 104.

| Case | Figure | Target | Latest | Earlier |
| --- | --- | --- | --- | --- |
| `storm`: 5,000 skewed pauses a second | Drain, s | 33 | **34.0** | **50.9** |
| | Longest that a source idled, s | 1 | **2.3** | **6.8** |
| | Pauses refused | None | None | **4.0%** |
| | Pause p99, ms | 20 | **32** | **1,453** |
| `quiet`: 200 pauses a second | Controllers' CPU a move, ms | 4 | Not run | **6.0** |
| At rest | Controllers' cores | 2 | 1.3 to 1.5 | 1.7 to **2.04** |
| `short`: copies of 200 ms | Moves a second | 3,000 | **2,240** | **1,894** |
| `starved`: the same with 2 cores for all controllers | Moves a second | A fifth of that | **Not done in 150 s** | **Not done** |
| | Living hosts called silent at the end | None | **181** | **3,116** |
| | Longest pause, s | 2 | 1.5, with 1.7% refused | 1.5, with 26% |
| `largest`: 100,000 hosts, 12 controllers | Moves a second | 2,000 | Not run | **Not all joined** |

A build of 0.6.0 (edf0a317) ran two of these once. In `storm` it listed all guests in **4.9 s** (target 4), and drained in **38.2 s**, [before a fix](scarce-seats.md#at-full-size-it-left-stragglers). `starved` made **8,119 moves in 150 s**.

No drain has ever ended at 100,000 hosts, which saturate one machine. At 40,000, a controller used up to 1,249 MiB.

### The emergency

Hosts are 85% full and are all patched, while some die and others never return. **`swarm.py emergency`, of 40,000 hosts, has not been run,** nor has `bad-patch`.
With a quarter of them to patch, the earlier build was **not done** when it was stopped, at about 1.5 times its floor.
These figures are of [one run with 4,000 hosts](drains-at-scale.md#an-emergency-in-small), a quarter of them patched, in an earlier debug build on 8 shared cores.

| Figure | Target | Measured |
| --- | --- | --- |
| `ratio`; moves a guest | 1.15; 1.05 | **1.17**; 1.001 |
| A dead host's guests run again, s: found off; switched off | 30; 60 | 14; 34 |
| Pauses refused; p99, ms | 0.1%; 100 | None; 89, at a tenth of the rate |

## Linux VMs beside QEMU

```sh
testing/bench/versus_qemu.py --case vm-large --case vms --case vm-hot --before OLD_PROGRAM
```

The peer is QEMU 10.0 alone, with TLS and [its best settings](qemu-settings.md). Both clocks start before any destination does.
They ran in turn on 32 cores, and each figure is one run of a release build of f5324312. Targets are shares of QEMU's figure.
Those in italics are from earlier builds and other days.

| Case | Figure | Target | Stillpoint | QEMU | 0.5.1 |
| --- | --- | --- | --- | --- | --- |
| `vm-large`: 16 GiB, no limit on the link | Time, s | 0.7 | 2.15, 2.00, 1.96 | 4.13, 3.38, 3.47 | *4.30, 4.01, 6.81* |
| | CPU, s | 0.6 | **49.0, 44.7, 42.3** | 71.2, 60.1, 57.8 | *43.1, 40.7, 86.9* |
| | Blackout, ms | 5 ms more | **31, 26**, 20 | 13, 12, 18 | *36, 29, 45* |
| `vm-huge`: 32 GiB, written all over | Blackout, ms | 60 ms | 40 | 23 | |
| `tenants`: 10 Gb/s, 12 cores | Time, s | 0.8 | 4.64, 4.14, ***3.85, 4.16*** | 6.13, 5.77, *4.36, 4.83* | |
| `tenants-slow`: 2 Gb/s | Time, s | 1.0 | 11.05 | 11.24 | |
| `vms`: 15 at 10 Gb/s | Time, s | 1.03 | 2.25, ***2.48***, *2.22, 2.45* | 2.57, *2.33, 3.20, 3.30* | *2.06, 2.05, 7.51* |
| | CPU, s | 1.0 | 16.4 | 21.8 | *16.7, 17.0, 40.4* |
| `vm-hot`: writes flat out, 2 Gb/s | Time, s | 0.55 | *2.44, 2.53, 2.55* | *4.97, 4.86, 5.50* | *2.28, 2.18, 2.15* |
| `busy-tenant`: ten moves | The client's longest wait, ms | 350 ms | 125 to 259 | | *293 to 1,726* |

`tenants` met its target only on a day when QEMU was slower.

### Local disks

The same script moves 768 MiB of disk at 1 Gb/s. Each case [ran three times in turn](reading-disks-ahead.md), without LTO, on eight cores of a busy machine, before VMs moved as pages.

| Case | Target | Stillpoint | QEMU's mirror |
| --- | --- | --- | --- |
| `disk`: a light writer | No slower; a blackout within 10 ms of a shared disk's 20 to 31 | 7.6 to 7.7 s; 21 to 33 ms | 7.7 to 7.8 s; 40 to 46 ms |
| `disk-files`: a Debian system | Half the time | **4.5 to 4.6 s** | 7.7 to 7.9 s |
| `disk-hot`: writes flat out, at a rate that was not checked | 1.15 times QEMU's time; 300 ms | 12.6 to 12.8 s; 79 to 126 ms | 12.1 to 12.4 s; 36 to 43 ms |
| `disk-hang`: the destination hangs | A pause in 100 ms; 90% of the write rate | 11 to 19 ms; 91% or more | |
| `disk-retry`: after an abort at 90% | 20% is sent | 15 to 17% | |

## Taking over from libvirt

`testing/bench/takeover.py` on release 0.6.0: one run each, of a development build on four cores of a busy machine.

| Case | Target | Measured |
| --- | --- | --- |
| A client's longest wait, with stock domains of 256 MiB | 500 ms | 223 to 348 ms in, and 223 to 284 ms back |
| The same with 4 GiB, half of it in use | 500 ms | 377 ms in, and 448 ms back. Each further GiB in use adds about 120 ms. |
| A rollout with `--import`, of 20 domains on five hosts | Unattended | 97 s, and every connection lasted |

## Faults and the event log

| Case | Target | Measured | Conditions |
| --- | --- | --- | --- |
| `stillpoint lab run scenarios/unattended.toml` | No guest lost, no living host switched off; restarts within 30 s | None, none, and no promise broken; p99 of 8, 23 and 24 s | Three seeds, on 16 cores of a busy machine |
| [All controllers restart](copies-outlive-a-restart.md), or lose power with etcd, for 3 s | No copy aborts; 6 s lost | Three seeds lost at most 4.0 s, and one **8.4 s**. One on starved cores had **4 aborts**. | 40 hosts, debug build, 8 shared cores |
| [The event log](event-log.md) with 600,000 moves | 200 ms | 5 to 128 ms of CPU; **468 ms** by the clock on an overloaded machine | Debug build, without HTTP |

## The checks

These ran shortly before the release's last fixes. [Verification](../docs/verification.md) has the commands.

| Check | Size | Failures |
| --- | --- | --- |
| [An outside record of clients](promises-checked-for-0.5.md) | 75,104 calls, 798 moves, 199 faults | On 0.5.0, one rule broken: a restart waited 58 s for all hosts to answer |
| Simulated clusters | 100,000 seeds | **One** recovery is blocked by a dead host that the ledger forgot |
| Simulated rollouts | 30,000 | **Two.** [One is fixed](bugs/rollout-ended-as-a-drain.md). In the other, all hosts and the ledger lose their disks, and a host that is being patched gets a guest. |
| Simulated local disks; fencing; cuts of power | 4,000; 4,000; 600 | [**One** of fencing](bugs/restart-repeats-a-generation.md), again with all disks lost |
| The fault table, on the embedded ledger | 1,254 cases | **Eight** [stall for the 5 s of a one-way cut](bugs/mute-source-stalls-its-guest.md) |
| `packaging/check-machines` | | [**One step**](a-newcomers-trial-of-0.5.md) |

## Not measured on 0.5.0

**`scenarios/fleet.toml` was not run,** since `crowd`, its small version, is far from its target. [Release 0.3.0](earlier-fleets.md) moved its 45,000 guest processes
on 87 machines of 8 cores with a `ratio` of **2.5 to 2.7** (target 1.2), and refused **16 to 27%** of the pauses (0.1%). The one run with faults
took **96 s** (53), and **failed its check**, probably through a gap in the checker.

Nor were the whole fault table on etcd or with VMs, the models' largest searches, or most planted bugs.

The journal has earlier figures for [other scenarios](earlier-scenarios.md),
[other cases beside QEMU](earlier-runs-beside-qemu.md), and [the checks](earlier-checks.md).
