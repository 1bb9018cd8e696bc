# Carrying QEMU's stream

This is how a VM of 0.5.1 moves. Later ones have [one data path](one-data-path.md).

## The problem

QEMU chooses its own pages, so the engine can only carry its bytes and say when to stop. A drain should still be no slower
than QEMU's own migration under TLS, tuned. **At 10 Gb/s it is slower; at 2 Gb/s it is level, and its median blackout is mostly longer.**

Fast links now take [another way](naming-a-vms-pages.md).

## The design

The stream is one more kind of cargo on the page streams, so TLS, the link's schedule, retries and the handoff are not written
again. Each piece has its offset and is kept until it is confirmed. The two supervisors digest what QEMU wrote and what it
was given, so the check covers both daemons. The price is six copies through sockets where QEMU makes two.

## Packing

One stream of the test guest, 95.5 MB, on one core of a busy machine (`lz4 -b`, `zstd -b`):

| Codec | Ratio | Packs, MB/s | |
| --- | --- | --- | --- |
| LZ4 in blocks of 32 KiB, as for pages | 1.76 | 1,020 | The first version, on the sending thread. |
| **LZ4 in whole pieces** | 1.84 | 940 | Measured without the acceleration that the engine uses. |
| **Zstandard 1** | 2.26 | 410 | On up to four threads. |
| Zstandard 3 | 2.31 | 170 | |
| Zstandard 1 with a window of 128 MiB | 3.37 | 260 | Not built: each copy would need that window on both hosts. We guess that it finds a small guest's second copy of its kernel. |

## Drains

15 guests of 256 MiB, with both hosts and all guests on one 8-core machine, which they keep 90% busy. The cases are `vms` and
`vms-slow` of `versus_qemu.py`. Three runs each, in turn; QEMU's destinations are started before its clock, and ours after.

| Link | Engine | Seconds | Median blackout, ms | MiB sent |
| --- | --- | --- | --- | --- |
| 10 Gb/s | Stillpoint, LZ4 | 6.4, 6.2, 6.3 | 41, 36, 42 | 2,100 |
| | QEMU, two at once | 3.8, 4.7, 4.6 | 28, 24, 35 | 2,640 |
| 2 Gb/s | Stillpoint, LZ4 | 6.9, 7.2, 7.7 | 31, 35, 35 | 1,360 |
| | Stillpoint, Zstandard | 9.3, 7.8, 7.8 | 51, 50, 49 | 1,220 |
| | QEMU, Zstandard | 7.3, 8.0, 7.3 | 38, 29, 26 | 1,210 |

The wire's floors are 1.8 s, and 5.7 s for LZ4 against 5.1 s for Zstandard. So cores set these times, and not the link. Our blackout
also counts the wait for the stop, 2 to 11 ms, which QEMU's, from `STOP` to `RESUME`, does not.

We had guessed that Zstandard would win up to 3.5 Gb/s; 2eb3ebd does that, and lost. It is now used only where it needs at most one
core in eight. It should win there by its bytes, but that has not been timed.

| Change, at 10 Gb/s | Seconds, single runs | |
| --- | --- | --- |
| Sockets of 208 KiB, and a piece for each read | 8.0, 10.4 | Each of the hops waited for a core, with little to go on with. |
| Sockets of 2 MiB until the end is near, and pieces of 512 KiB | 5.5, 6.4, 6.6 | Kept. |
| And LZ4 on two threads of its own | 6.2 to 7.3 | In turn with the row above it lost 0.4 and 0.9 s on these eight busy cores. Kept, since both codecs then take one path, and a host with idle cores should gain; that has not been timed. |
| vCPUs at niceness 5, without those threads | 5.1 | Not kept: it is within the noise, and would slow guests beside any other load. |

What is left: a drain has three moves under way, and each spends 0.2 s starting QEMU while it sends nothing. Handing QEMU's
socket to the daemon would save two copies, but the digest would then not cover the daemons.

## A guest that out-writes the link

QEMU's throttle is held to one figure, which the engine raises every 3 s. A guest of 512 MiB that wrote flat out moved over 2 Gb/s
in 12.7 s with a blackout of 167 ms. Tuned QEMU took 5.4 s, and overran its limit of 300 ms with 373 ms. Each ran once.
