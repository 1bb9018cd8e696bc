# Every run behind the results of 0.6.0

Release builds of 6ad8be92 and of 0.5.1 (a9837569) took turns on fresh virtual machines with 32 AMD EPYC cores, 128 GiB, Linux 6.18, QEMU 10.0.2 and etcd 3.4.23.
[The manual](../docs/results.md) sets them beside their targets. Runs are in order. Priorities were not raised, except where a row says so.

## Scenarios

Both sides had seeds 91501 to 91503, after `warm.py 48`. No promise broke, and no guest was lost or left. Only `crowd` had aborts.
The rows from `lossy` on ran side by side, on four to eight cores each, with `rollout-fleet` on eight more.

| Scenario | Build | `ratio` | Engine's CPU, s | Blackout p99, ms | Pause p50, ms | Pause p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `night` | 0.5.1 | 1.039, 1.042, 1.040 | 62, 71, 61 | 7.7, 11, 13 | 3.2, 4.2, 3.1 | 22, 28, 24 |
| | 0.6.0 | 1.047, 1.049, 1.089 | 69, 68, 73 | 13, 9.7, 12 | 4.1, 3.7, 4.1 | 31, 24, 32 |
| `hot` | 0.5.1 | 1.087, 1.139, 1.100 | 19, 23, 19 | 5.6, 31, 5.6 | 2.6, 2.8, 2.3 | 6.2, 40, 6.3 |
| | 0.6.0 | 1.100, 1.089, 1.098 | 22, 21, 21 | 6.3, 7.0, 6.5 | 2.9, 2.9, 2.9 | 12, 8.8, 7.2 |
| `storm` | 0.5.1 | 1.043, 1.062, 1.026 | 44, 46, 39 | 11, 4.2, 8.8 | 25, 39, 29 | 69, 486, 96 |
| | 0.6.0 | 1.049, 1.031, 1.034 | 44, 44, 43 | 14, 14, 16 | 13.9, 11.9, 16.2 | 69, 40, 146 |
| `crowd`, on etcd | 0.5.1 | 2.65, 2.81, 2.59 | 255, 271, 249 | 171, 170, 175 | 120, 82, 128 | 880, 1,150, 973 |
| | 0.6.0 | 4.30, 3.32, 4.01 | 349, 320, 359 | 176, 181, 219 | 12, 81, 61 | 510, 637, 779 |
| | Raised | 2.49, 3.03, 3.05 | 268, 312, 327 | 60, 87, 85 | 15, 21, 17 | 175, 420, 200 |
| `lossy` | 0.5.1 | 1.130, 1.115, 1.124 | 7.8, 8.4, 8.3 | 47, 36, 43 | 42, 43, 43 | 79, 76, 74 |
| | 0.6.0 | 1.123, 1.112, 1.132 | 8.1, 8.5, 8.7 | 37, 47, 41 | 43, 43, 43 | 68, 75, 96 |
| `racks` | 0.5.1 | 1.136, 1.136, 1.128 | 22, 27, 25 | 31, 61, 31 | 12, 13, 13 | 35, 53, 43 |
| | 0.6.0 | 1.104, 1.213, 1.158 | 23, 28, 27 | 41, 109, 41 | 12, 13, 12 | 36, 296, 72 |
| Random stalls | 0.5.1 | 1.61, 1.63, 1.50 | 48, 50, 46 | 93, 45, 69 | 2.5, 2.6, 2.4 | 298, 200, 217 |
| | 0.6.0 | 1.50, 1.45, 1.56 | 50, 52, 55 | 51, 48, 33 | 2.5, 2.7, 2.7 | 133, 205, 302 |
| `uneven` | 0.6.0 | 1.183, 1.219, 1.187 | 44, 47, 46 | 123, 165, 139 | 3.3, 4.0, 3.5 | 193, 215, 258 |
| `starved` | Raised | 1.090, 1.132, 1.124 | 44, 46, 48 | 29, 30, 34 | 2.8, 2.9, 3.1 | 105, 108, 117 |

0.5.1's lab cannot read `[[sick]]`. So "random stalls" is a hundredth of `fleet.toml` with a list of `freeze` faults: three destinations stall for 20 to 400 ms (log-normal, with a median of 100), about half of the time.
**The target of 1.2 was set on that case, and is missed.** `uneven.toml`'s regular stalls of 100 ms are kinder, and it had been the only one measured.

`storm` refused 1.3% of the pauses in 0.5.1's second run, and none otherwise.

### The tail of `crowd`

| | Refused, % | Aborts | The 100th of 200 sources ends, s | The last two, s |
| --- | --- | --- | --- | --- |
| 0.5.1 | 4.3, 20, 9.7 | 1, 2, 2 | 8.7, 10.7, 8.2 | 11.7 and 12.0; 12.6 and 12.7; 11.4 and 11.7 |
| 0.6.0 | 1.5, 7.3, 4.2 | 0, 2, 0 | 10.3, 10.3, 9.7 | 12.4 and 19.4; 13.9 and 15.0; 15.3 and 18.1 |
| Raised | 0.015, 0.017, 0.007 | 0, 0, 0 | | |

The last source's link idled for 11.5, 5.3 and 8.3 s, against 0.5 to 1.9 s under 0.5.1. In the second run the two last sources each had a move that began at 3.1 s, lasted 11.5 or 11.8 s and made 39 rounds.
I first took that for a wait for the clearance, but [later runs](#beside-the-baseline) point elsewhere. With priorities the last source ends within 1.25 times the median one's time.

### Rollouts

`rollout-troubled` ran six times at once, on three cores each, with seeds 91601 to 91603. It took 209.0, 187.2 and 187.0 s with notices, and 203.2, 182.9 and 180.0 s without. Each made 633 moves, with no abort or broken promise.

**`rollout-fleet` gave no figure.** I took it for light on CPU, which was wrong. Three runs of each release were ended after 110 s on eight cores, and three more after 240 s on five.

## The swarm

`swarm.py storm` moved all 45,000 guests in each run, with no abort. Its floor is 27 s.

| | Drain, s | List, s | A source's longest idle, s | Pause p99, ms | Refused | A controller's peak, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.1 | 34.2, 36.4, 37.6 | 18.1, 18.1, 19.2 | 1.6, 2.6, 2.7 | 52, 179, 97 | 0, 1, 0 | 1,294, 1,339, 1,356 |
| 0.6.0 | 35.6, 34.1, 34.4 | 4.18, 4.26, 3.67 | 1.2, 0.6, 0.7 | 183, 136, 106 | 0, 0, 0 | 1,328, 1,333, 1,329 |

## Linux VMs

No move aborted. A time limit ended `vm-huge` and `tenants-slow` early. The troubled rollouts ran on other cores for the first four minutes of `tenants`, which begins by booting its VMs.

| Case | Mover | Time, s | CPU, s | Worst blackout, ms |
| --- | --- | --- | --- | --- |
| `vm-large` | QEMU | 3.41, 3.89, 3.39 | 59.4, 59.0, 59.0 | 13.6, 15.5, 17.8 |
| | 0.5.1 | 3.74, 3.71, 3.69 | 44.1, 43.8, 42.8 | 28.8, 30.0, 27.9 |
| | 0.6.0 | 1.95, 2.09, 2.18 | 44.8, 44.6, 48.0 | 25.7, 28.2, 27.5 |
| `vm-huge` | QEMU | 9.21, 9.56 | 179, 173 | 17.7, 19.6 |
| | 0.5.1 | 11.0 | 131 | 121 |
| | 0.6.0 | 6.41 | 148 | 52.2 |
| `vms` | QEMU, plain | 3.81, 5.78, 5.13 | 19.9, 25.4, 24.0 | 26, 25, 26 |
| | QEMU, zstd | 3.20, 2.48, 3.27 | 23.3, 20.1, 22.3 | 33, 46, 32 |
| | 0.5.1 | 2.07, 2.07, 2.12 | 17.7, 17.3, 18.7 | 49, 38, 44 |
| | 0.6.0 | 2.31, 2.36, 2.27 | 17.5, 17.6, 17.9 | 36, 34, 38 |
| `vm-hot` | QEMU | 4.65, 4.35, 5.40 | 3.56, 3.42, 3.69 | 115, 131, 109 |
| | 0.5.1 | 2.19, 2.12, 2.14 | 3.58, 3.42, 3.53 | 50, 70, 42 |
| | 0.6.0 | 2.50, 2.52, 2.58 | 2.93, 2.88, 3.08 | 40, 27, 43 |
| `tenants` | QEMU, plain | 5.54, 5.68, 5.63 | 24.7, 24.2, 24.9 | 46, 52, 77 |
| | QEMU, four at once | 5.50, 7.56, 5.86 | 23.8, 34.9, 26.8 | 72, 85, 75 |
| | QEMU, zstd | 5.22, 4.87, 6.00 | 41.6, 44.0, 52.5 | 26, 33, 34 |
| | 0.5.1 | 3.79, 3.96, 4.29 | 31.1, 33.6, 36.9 | 53, 105, 95 |
| | 0.6.0 | 4.53, 4.17, 4.42 | 32.2, 33.8, 35.3 | 54, 100, 92 |
| `tenants-slow` | QEMU, two settings of zstd | 11.7; 11.8 | 45.8; 74.6 | 94; 88 |
| | 0.5.1 | 17.3 | 50.6 | 50 |
| | 0.6.0 | 11.2 | 65.1 | 72 |

The rest ran side by side, on five to eight cores each, while the machine lost 4% of its time to others. So the two builds of `busy_host.py` ran at once, and not in turn. It raises priorities, which 0.5.1 ignores.

| | 0.5.1 | 0.6.0 |
| --- | --- | --- |
| `busy-tenant`: longest waits, ms | 103, 175, 321, 359, 661, 373, 335, 155, 93, 154 | 160, 196, 250, 97, 100, 235, 103, 243, 260, 251 |
| `busy_host.py`: idle drains; busy ones, s | 8.24, 4.84, 5.17; 12.4, 11.6, 9.38 | 4.81, 5.07, 4.70; 5.32, 5.43, 4.76 |
| Their median blackouts, ms | 107, 65, 51; 170, 119, 115 | 66, 84, 84; 118, 102, 61 |
| `takeover.py`: waits of q35, nova, scsi and uefi; in, and back, ms | | 290, 229, 223, 224; 397, 231, 228, 224 |

The idle blackouts are twice those of [a quieter run](priorities.md), which flatters the share of 1.22. That run had 1.51.

## Beside the baseline

A later build with the release's fixes, 3b493cd4, took three turns with [the baseline](baseline.md), a1649f7, on seeds 91701 to 91703. No promise broke, and no guest was lost or left.
The baseline's `Cargo.lock` is out of date, so it was built without `--locked`.

| Scenario | Build | `ratio` | Engine's CPU, s | Blackout p99, ms | Pause p50, ms | Pause p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `night` | Baseline | 1.095, 1.108, 1.148 | 85, 80, 78 | 50, 79, 47 | 3.1, 3.1, 2.7 | 46, 38, 30 |
| | 3b493cd4 | 1.048, 1.039, 1.042 | 70, 65, 67 | 13, 8.3, 8.5 | 3.9, 3.4, 3.5 | 28, 33, 30 |
| `hot` | Baseline | 1.151, 1.096, 1.148 | 26, 26, 23 | 7.7, 8.2, 6.2 | 1.7, 1.6, 1.4 | 13, 6.0, 5.7 |
| | 3b493cd4 | 1.093, 1.094, 1.090 | 19, 19, 19 | 5.0, 5.9, 7.0 | 2.6, 2.5, 2.6 | 10, 5.9, 6.7 |
| `storm` | Baseline | 1.445, 1.342, 1.314 | 31, 31, 30 | 47, 11, 23 | 22, 13, 11 | 81, 51, 50 |
| | 3b493cd4 | 1.035, 1.036, 1.033 | 39, 45, 48 | 9.7, 15, 10 | 13.2, 9.1, 7.3 | 63, 30, 27 |
| `crowd`, on etcd | 3b493cd4 | 3.13, 3.74, 4.33 | 285, 306, 342 | 164, 162, 179 | 53, 9.8, 4.3 | 592, 578, 624 |

So the fixes after 6ad8be92 show no cost here, though that build ran on another, noisier machine. VMs were not timed again.
`crowd` refused 3.3, 2.2 and 3.0% of its pauses, and had one abort in all.

**The tail of `crowd` is probably the rest between final pauses.** Each run had two to four moves that lasted 11.2 to 12.4 s and then committed. All eight report a blackout of 363 to 543 ms, over the limit of 300.
Tries may [stop a guest for only 1 s in any 10](outlasting-stalls.md), so a move that has overrun twice waits out those 10 s, and keeps its seat meanwhile. 0.5.1 aborted such a move instead.
That is inferred from the lengths. No log was read, and no change was tried.
