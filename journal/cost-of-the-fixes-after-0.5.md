# What the fixes after 0.5.0 cost

`storm` takes about 8% more of the engine's CPU. `crowd` may be a tenth slower, but three runs do not settle that.
The fixes were timed together, so no cost can be laid to one of them. No VM was timed.

## Method

"Before" is e5bc2cb9, and "After" is 7dbdbad2, 69 commits later. They took turns for three rounds, "Before" first and with no warm-up,
on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else. Each turn played these three scenarios:

```sh
cargo build --release --bin stillpoint    # once for each commit
target/release/stillpoint lab run scenarios/night.toml --seed 1 --json
target/release/stillpoint lab run scenarios/storm.toml --seed 1 --json
target/release/stillpoint lab run scenarios/crowd.toml --seed 1 --json --ledger etcd --controllers 3
```

## Figures

Every run is listed, in order. All 18 exited with 0, broke no promise, and lost or left no guest.
[testing/scenario](../testing/scenario/README.md#the-report) defines the figures.

| Scenario | Build | Ratio | Pause p50, ms | Pause p99, ms | Pauses refused | Aborts | Engine CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `night` | Before | 1.216, 1.042, 1.038 | 3.8, 3.2, 3.6 | 19.5, 18.0, 28.5 | 0, 0, 0 | 0, 0, 0 | 119.6, 67.2, 70.1 |
| | After | 1.042, 1.046, 1.059 | 3.6, 3.7, 3.8 | 23.8, 20.1, 25.6 | 0, 0, 0 | 0, 0, 0 | 78.0, 69.5, 74.1 |
| `storm` | Before | 1.026, 1.030, 1.030 | 18.6, 18.4, 18.5 | 49.9, 49.0, 47.5 | 0, 0, 0 | 0, 0, 0 | 36.7, 36.6, 37.4 |
| | After | 1.029, 1.044, 1.033 | 17.1, 19.8, 21.7 | 51.7, 48.2, 56.6 | 0, 0, 0 | 0, 0, 0 | 38.8, 39.5, 41.3 |
| `crowd` | Before | 2.405, 2.489, 2.998 | 156, 120, 143 | 863, 783, 1265 | 2152, 1343, 6253 | 2, 0, 3 | 234, 242, 296 |
| | After | 2.654, 2.756, 2.848 | 138, 140, 142 | 798, 917, 901 | 2257, 2581, 2836 | 4, 0, 3 | 246, 266, 281 |

`crowd` refused 6.6, 4.0 and 15.3% of its pauses before, and 6.3, 6.9 and 7.3% after.

The machine's CPUs waited 5.3, 2.7 and 33.5 s for real ones in the turns of "Before", and 2.1, 2.3 and 5.2 s in those of "After".
The slowest `crowd` fell in the turn with the longest wait. The slowest `night` was the machine's first, [as in earlier timings](cost-of-the-fixes-after-0.4.md).

## What they show

- **`storm`:** every run after the fixes took more CPU than any before. The medians of the ratio and of both pause times also lie above
  the earlier ranges, but there the ranges overlap. One run missed the ratio's target of 1.04; none did before.
- **`crowd`:** the median ratio rose by 11% and the median CPU by 10%. Both lie within the earlier ranges, but only because of the slow third run of "Before".
- **`night`:** the median ratio went from 1.042 to 1.046, and the median CPU rose by 6%, both within the earlier ranges, which the slow first run widens.
  All three runs missed the target of 1.04; two did before.
