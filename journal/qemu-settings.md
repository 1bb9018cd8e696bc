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
