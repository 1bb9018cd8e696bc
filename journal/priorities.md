# Priorities on a busy host

**Problem.** A vCPU ranked with the daemon. On a full core each hop of a pause or a handoff waited its turn, and [repeated final pauses](outlasting-stalls.md) did little for that.

**Choice.** The unit gives the right, `LimitNICE=-20`, and asks for it, with `STILLPOINT_RAISE_PRIORITY=1`. Control threads then have a niceness of −20, and copying ones −5, which weighs as three vCPUs.
Each raised thread has Linux's flag that resets its children, so no QEMU, hook or helper inherits anything. QEMU's main thread is lent −20 from a `stop` or a load until its `cont`.
QEMU's filter of system calls already keeps it from using the limit itself. One that a tenant controls can use that one thread's rank while its VM is stopped.

| Not taken | Why |
| --- | --- |
| `Nice=` in the unit | Guests inherit it. |
| Raising whenever the kernel allows | A lab that root runs would outrank its own clients and all else on the machine, and its figures would not be those of a user's lab. |
| `CPUWeight=` for the daemon | It would give all of the daemon's threads one share against all guests, so copying could no longer rank below pauses. Not measured. |
| Raising the vCPUs for a `stop` | A QEMU that never answers would keep them so. |

## Figures

Development builds, in turn, on a machine with a load of 60 to 85 from other work. One figure for each run. The variable was set for the whole lab, as root. The unit itself was not run.

| Stand-ins, beside 32 busy threads on their core | `ratio` | Aborts | Blackout p50, ms | Pause p50, ms |
| --- | --- | --- | --- | --- |
| Not raised | 1.94, 2.89, 1.90, 1.67 | 1, 1, 1, 1 | 106, 28, 98, 108 | 124, 64, 68, 38 |
| Raised | 1.13, 1.12, 1.16, 1.14 | 0, 0, 0, 0 | 1.9, 1.9, 1.7, 2.2 | 5.7, 5.3, 6.0, 6.0 |

Those links are slow enough for their streams to run on the daemon's control threads. The next are not: four emulated VMs of 256 MiB leave a host of two cores at 1 Gb/s. Eight busy loops stand for its other tenants.

| | Drain, s | Blackout p50, ms | Cores that the loops got |
| --- | --- | --- | --- |
| No loops | 6.8, 6.4, 6.2 | 118, 93, 54 | |
| Loops, not raised | 8.5, 8.2, 8.0 | 263, 142, 136 | 1.58, 1.68, 1.73 |
| Loops, raised | 7.4, 7.7, 6.9 | 147, 138, 139 | 0.92, 1.18, 1.24 |

So a busy host takes 1.13 times as long as an idle one, where it took 1.27, and its blackout is 1.6 times as long, where it was 2.0. **Its tenants pay half a core more for that** while the drain lasts.
The destinations were not crowded on purpose.

## Six VMs on a host that is four times oversubscribed

`testing/bench/busy_host.py` repeats that with priorities raised. First a development build at 1 Gb/s, on four cores of a busy machine:

| | Drain, s | Blackout p50, ms |
| --- | --- | --- |
| Idle | 8.1, 8.3, 8.3 | 44, 36, 38 |
| Eight loops on its two cores | 9.5, 9.5, 9.5 | 67, 74, 57 |
| Busy over idle | 1.15 | **1.74** |

Most of the difference is QEMU's `stop`: 9 ms in one idle drain, and 26 and 29 ms in two busy ones. It waits until each vCPU has had a core. The guess that the saving of devices was the rest was wrong: the last pages went from 12 ms to 15 and 20.
The loops got 0.9 cores before a drain, and more during it, since the VMs that left had used the rest.

So from `stop` until `cont`, each vCPU now has the shortest time slice, which lets it take a core as it wakes. Its share stays the same, so a QEMU that never answers gains nothing.
A release build with a switch, at 2 Gb/s. The three ran side by side, each on four cores of a quiet machine, with one idle and one busy drain in each of three runs.

| vCPUs in a stop | Idle drain, s | Busy | Idle blackout p50, ms | Busy | Its `stop` | Medians, busy over idle: time; blackout |
| --- | --- | --- | --- | --- | --- | --- |
| As they were | 4.02, 4.08, 4.07 | 4.58, 4.58, 4.52 | 34, 38, 40 | 64, 76, 64 | 26, 26, 35 | 1.13; 1.69 |
| **The shortest slice** | 3.95, 4.03, 3.99 | 4.69, 4.89, 4.71 | 39, 36, 29 | 54, 70, 50 | 14, 28, 17 | 1.18; **1.51** |
| A niceness of −20 | 4.03, 4.11, 4.05 | 4.65, 5.60, 5.15 | 34, 32, 35 | 47, 85, 77 | 19, 20, 12 | 1.27; 2.28 |

The targets are 1.2 and 1.5, so the blackout just misses. The short slice was better in each run, but the runs overlap, and its drains were 0.1 to 0.3 s longer. No move aborted.
A busy drain took 5.8 to 6.5 CPU seconds on both hosts and the controller together. The source's tenants lose its part of that, which was not measured by itself.
