# Giving QEMU its best settings

## The problem

A comparison is worth only as much as the effort spent on the other side. Our first figures had
QEMU 7.2 emptying a host at twice the wire floor with TLS, against 1.1 times without. That looked
like a limit of its TLS, and it would have made an easy headline.

## What was tried

One run each of `testing/bench/versus_qemu.py` on a quiet 32-core machine, with AES-128-GCM instead of
GnuTLS's default of AES-256. The settings are in commit e432429.

Fifteen guests of 256 MiB at 10 Gb/s, with a downtime limit of 1 ms:

| At once | multifd channels | Time over the floor | Worst blackout, ms |
| --- | --- | --- | --- |
| 1 | 8 | 2.21 | 19 |
| **2** | 4 | **1.09** | 19 |
| 3 | 2 | 1.13 | 24 |
| 3 | none | 1.24 | 19 |
| 5 | none | 1.24 | 16 |
| **5, each capped at 19.8% of the link** | none | 1.13 | **8.2** |
| 15, each capped at 6.5% | none | 1.26 | 20 |

So the first figure was our mistake. One migration at a time leaves the link idle for half of the
time, and a second one fills the gaps. Capping each keeps the shaper's queue empty, which the last
pages would otherwise wait in. Neither setting won both columns here, so the comparison shows both.
The 1.09 was one lucky run, or a faster machine: three later runs gave 1.20 to 1.35, and the capped
setting repeated its 1.13.

One guest that writes at twice the link's rate:

| First throttle | Downtime limit, ms | Channels | Time, s | Work lost, s |
| --- | --- | --- | --- | --- |
| **80%** | 30 | 8 | 2.99 | 0.65 |
| 80% | 30 | 4 | 3.46 | 0.63 |
| 70% | 30 | 8 | 3.47 | 0.84 |
| 99% | 5 | 8 | 4.29 | 2.01 |

With no limit on the link, 8, **12**, 16 and 24 channels gave 24, **29**, 24 and 25 Gb/s.

## What is still unequal

QEMU gets its destination started and its memory allocated before the clock starts. We could have
done the same only by breaking our own rule that nothing is prepared before the request, so
Stillpoint's time and CPU include both.

## QEMU 10.0, and Linux guests

QEMU 7.2 can skip dirty pages under emulation, so the peer is now 10.0.2. The settings above were kept for it, and not tuned
again. For the Linux guest we made one run of each of these, on a quiet 32-core machine, under TLS.

| Case | At once | Channels | Cap, share of the link | Limit, ms | Other | Time, s | Median and worst blackout, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 at 10 Gb/s | **2** | 4 | | 5 | | 2.38 | 18, 26 |
| | 3 | 4 | 0.33 | 5 | | 2.51 | 16, 41 |
| | 5 | none | 0.198 | 10 | | 2.36 | 17, 30 |
| | 5 | none | 0.198 | 5 | | 2.38 | 19, 31 |
| | 5 | 2 | 0.198 | 10 | | 2.49 | 16, 24 |
| | 8 | none | 0.124 | 10 | | 2.43 | 24, 41 |
| | 1 | 8 | | 5 | zstd | 3.95 | 14, 29 |
| | 2 | 6 | | 5 | zstd | 2.09 | 14, 35 |
| | **3** | 4 | | 5 | zstd | 1.82 | 15, 43 |
| 15 at 2 Gb/s | **1** | none | 0.99 | 10 | | 11.4 | 19, 21 |
| | 1 | 4 | | 10 | zstd | 6.55 | 52, 62 |
| | 1 | 4 | 0.99 | 10 | zstd | 6.50 | 35, 56 |
| | **2** | 2 | 0.495 | 10 | zstd | 5.82 | 27, 63 |
| | 2 | 4 | | 5 | zstd | 5.30 | 79, 268 |
| One, flat out | 1 | 4 | | 300 | Throttle from 80% | 5.57 | 297 |
| | 1 | none | 0.99 | 150 | From 80% | 5.61 | 84 |
| | **1** | 4 | 0.99 | 150 | From 95% | 4.31 | 102 |

The fastest setting at 2 Gb/s was left out for its blackout, which is four times the next one's.

## The same clock, and real tenants

For Linux VMs, QEMU's destinations now start within its time, as ours do, and are no longer preallocated. They all start at once, so only the first costs the link anything.
Its VMs also got our CPU model and balloon. Its clock still ends at the last `RESUME`, while ours waits until the host is safe to reboot.

One run each of the four tenants, on eight cores that other work kept full. So the times say little, and the script runs the three settings for 10 Gb/s each time, and compares with the fastest.

| Link | At once | Channels | Codec | Time, s | CPU, s | MiB sent |
| --- | --- | --- | --- | --- | --- | --- |
| 10 Gb/s | **2** | 6 | None | 16.2 | 54 | 6,392 |
| | **4** | 3 | None | 10.2 | 26 | 6,492 |
| | **2** | 6 | zstd 1 | 14.9 | 49 | 2,680 |
| | 2 | 3 | zstd 2 | 21.2 | 68 | 2,543 |
| 2 Gb/s | **2** | 3 | zstd 1 | 22.2 | 64 | 2,705 |
| | 2 | 3 | zstd 2 | 25.2 | 83 | 2,946 |
| | 4 | 3 | None | 28.5 | 44 | 6,478 |

Level 2 lost here for want of cores. With idle ones it sends 5% less, as it does for us, so the script runs both levels at 2 Gb/s.
