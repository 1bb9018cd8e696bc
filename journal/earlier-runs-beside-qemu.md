# Beside QEMU, before 0.5.0

QEMU 10.0 and Stillpoint moved guests over the same link, in turn, both under mutual TLS. First the stand-in meets a
matching guest of QEMU's, and then both move [the same Linux VMs](#real-vms).

## The stand-in

Each cell is the median of three runs, and their range. The machine was a 32-core AMD EPYC (Zen 3)
virtual machine with Linux 6.18. QEMU was Debian's 10.0.2, and Stillpoint was commit 5a7c94f.

### 15 guests of 256 MiB at 10 Gb/s

|  | Time, s | Over the floor | Worst blackout, ms | CPU s a GiB |
| --- | --- | --- | --- | --- |
| QEMU, 2 at once | 2.73 (2.5 to 2.87) | 1.21 (1.11 to 1.27) | 22.9 (18.9 to 47.4) | 5.05 (5 to 5.93) |
| QEMU, 5 at once | 2.55 (2.53 to 2.58) | 1.13 (1.12 to 1.14) | 10.2 (7.74 to 15.1) | 6.54 (6.42 to 7.17) |
| QEMU, without TLS | 2.6 (2.56 to 2.61) | 1.16 (1.13 to 1.16) | 5.37 (5.17 to 5.39) | 2.47 (2.32 to 2.54) |
| Stillpoint | 2.33 (2.33 to 2.34) | 1.03 (1.03 to 1.04) | 6.99 (5.91 to 8.06) | 4.47 (3.95 to 4.48) |

### One guest that writes at twice the link's rate

|  | Time, s | Over the floor | Worst blackout, ms | Longest stall, ms | Work lost, s | CPU s a GiB |
| --- | --- | --- | --- | --- | --- | --- |
| QEMU, tuned | 3.38 (3.37 to 3.39) | 5.62 (5.6 to 5.63) | 36.7 (22.8 to 39.3) | 40 | 0.554 (0.412 to 0.667) | 19.9 (19.6 to 21.6) |
| Stillpoint | 0.927 (0.914 to 0.93) | 1.54 (1.52 to 1.55) | 3.63 (2.42 to 4.21) | 4.82 (3.18 to 5.05) | 0.468 (0.468 to 0.475) | 5.34 (4.9 to 5.59) |

### An idle 3 GiB guest with no limit on the link

|  | Time, s | Gb/s | Worst blackout, ms | CPU s a GiB |
| --- | --- | --- | --- | --- |
| QEMU, tuned | 0.695 (0.669 to 0.784) | 26 (23 to 27) | 4.52 (4.46 to 4.98) | 5.23 (4.81 to 5.47) |
| Stillpoint | 0.354 (0.33 to 0.378) | 50.9 (47.7 to 54.6) | 2.24 (2.17 to 2.29) | 4.15 (3.84 to 4.17) |

### Pausing 64 busy vCPUs

|  | Pauses in 8 s | p50, ms | p99, ms | Worst, ms |
| --- | --- | --- | --- | --- |
| QEMU | 565 (428 to 580) | 5.07 (4.83 to 6.36) | 111 (95.7 to 133) | 144 (129 to 151) |
| Stillpoint | 1820 (1372 to 1911) | 0.825 (0.755 to 1.21) | 1.42 (1.23 to 4.18) | 8.48 (8.27 to 9.14) |

### Against the targets

| Case | Target | |
| --- | --- | --- |
| 15 guests: time | 1.05 times the floor | Met |
| 15 guests: blackout | Half of QEMU's without TLS | **Missed**: it is above QEMU's without TLS, and below QEMU's best with it |
| The hot guest | 3 times sooner, with no longer a stall and no more work lost | Met: 3.6 times |
| No limit on the link: rate | Twice QEMU's | **Missed** narrowly: 1.96 times, and 1.77 from our worst run to its best |
| No limit on the link: CPU | Half of QEMU's | **Missed**: 21% less. [Most of it](cost-of-a-byte.md) is in moving bytes between cores. |
| Pausing | A fiftieth of the p99 | Met: a 78th |

The likely cause of the missed blackout is the shaped link, on which a handoff's messages queue behind the next
guest's pages.

## Real VMs

Both move the [test guest](../testing/guest/README.md) on the same emulated machine, with a disk, and without comparing
memory. Each of the 15 has 2 vCPUs, fills 100 MiB beside its kernel, and writes 5 MiB/s. The hot one has 4 vCPUs and 512 MiB,
and rewrites 280 MiB of it flat out, with a deadline of 30 s. QEMU's destinations are started before the clock, and
Stillpoint's are not. Stillpoint's blackout also includes the stop itself, which QEMU's leaves out.

```sh
testing/bench/versus_qemu.py --case vm-large --case vm-large-busy --case vms --case vms-slow --case vm-hot
```

All ran on a 32-core AMD EPYC virtual machine, and every guest moved and found its memory and disk whole. The first two tables are of commit be486b91, with three runs
of the large VM and two of the 15. The others are older. The CPU is that of both sides, without vCPUs.

### An idle Linux VM of 16 GiB, 70% full, with no limit on the link

|  | Time, s | Gb/s | Blackout, ms | CPU, s |
| --- | --- | --- | --- | --- |
| QEMU, 12 channels | 3.02 (2.95 to 3.34) | 33 | 11.5 (10 to 13.4) | 56.6 (56.5 to 62.6) |
| Stillpoint 0.4.0 | 11.8 (11 to 13.7) | 8.2 | 15.3 (13.5 to 16.8) | 49.8 (48.1 to 54.5) |
| Stillpoint | 3.99 (3.98 to 4.13) | 24 | 27.5 (26.4 to 33.2) | 39.8 (39.5 to 39.9) |

### 15 Linux VMs of 256 MiB at 10 Gb/s

|  | Time, s | Median blackout, ms | Worst blackout, ms | MiB sent | CPU, s |
| --- | --- | --- | --- | --- | --- |
| QEMU, zstd | 1.8 to 1.85 | 15.7 to 20.6 | 28.5 to 68.1 | 1955 | 13.6 to 14.4 |
| Stillpoint 0.4.0 | 2.74 to 2.89 | 19.4 to 20.5 | 28.1 to 40.9 | 2320 | 21.5 to 23.1 |
| Stillpoint | 2.06 to 2.09 | 29.2 to 30.5 | 39.3 to 39.7 | 2173 | 17.1 to 17.6 |

### The same at 2 Gb/s, with data that compresses 2:1

|  | Time, s | Median blackout, ms | Worst blackout, ms | MiB sent |
| --- | --- | --- | --- | --- |
| QEMU, zstd | 5.8 | 34.7 (34.4 to 35) | 60.9 (59.7 to 62.1) | 1225 |
| Stillpoint | 5.28 | 16.8 (16.7 to 16.9) | 20.5 (19.2 to 21.9) | 1208 (1208 to 1209) |

### One Linux VM that writes flat out, at 2 Gb/s

|  | Time, s | Median blackout, ms | Worst blackout, ms | MiB sent |
| --- | --- | --- | --- | --- |
| QEMU, tuned | 4.17 (4.14 to 4.2) | 161 (144 to 178) | 161 (144 to 178) | 946 (946 to 947) |
| Stillpoint | 12.6 (12.4 to 12.7) | 107 (95.8 to 119) | 107 (95.8 to 119) | 2890 (2845 to 2936) |

| Case | Target | |
| --- | --- | --- |
| 16 GiB | Twice QEMU's rate, for half its CPU | **Missed**: three quarters of its rate, for 70% of its CPU. [Why](naming-a-vms-pages.md). |
| The same at 25 Gb/s, writing 100 MiB/s | 1.10 times the floor, and under 50 ms | **Missed**: 1.3 times, with 45 and 55 ms in two runs. |
| 10 Gb/s | No slower, with no longer a blackout | **Missed**: 14% slower, with a longer median blackout. |
| 2 Gb/s | No slower, with no longer a blackout | Met: 9% sooner, with a third of the worst blackout. |
| Flat out | It ends by its deadline | Met, but it takes **three times as long**. Stillpoint slows the guest in steps, and QEMU was told to start at 95%. |

Without compression, single runs of QEMU took [2.4 s at 10 Gb/s and 11.4 s at 2 Gb/s](qemu-settings.md#qemu-100-and-linux-guests).

### A thousand moves

`testing/bench/linux_moves.py --guests 5 --moves 500`, with seeds 1 and 2, made 1,008 moves on eight cores of a busy machine. Memory was equal each time, no guest found an error, and no attempt aborted.
Meanwhile the guests were paused 229 times, suspended 272 times and rebooted 5 times. Three in each run kept one TCP connection, which answered after each move. No link was cut.

## Conflicting commands

`testing/bench/versus_qemu.py --races` plays each conflict 32 times, on the same QEMU program. Plain QEMU gets commands
from several monitors; a manager such as libvirt puts its own in order, and was not tested. Stillpoint gets them through its
API, for a Linux VM, and the CPU time of each copy's vCPU threads shows where that executes.

| Commands | Plain QEMU | Under Stillpoint |
| --- | --- | --- |
| A stops, B stops, A continues | Ran under B's stop, every time | Stayed still until B's resume, every time |
| A stop during the switch-over | Acknowledged it and ran on the destination, every time | Acknowledged it and stayed still, every time |
| A continue on the source after the move | Ran on both hosts, every time. The guest had no disk, whose lock would have refused. | The source refused it, every time |
| Random stops and continues until the move ends | Ran on both hosts in 6 | Ran on one host, every time |

Three of Stillpoint's 96 moves aborted, on a machine with three times as many busy threads as cores.

The [method](../testing/bench/README.md#beside-qemu) is unchanged.
