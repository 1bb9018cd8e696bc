# Choosing a codec

## The problem

Where the link is the limit, a move takes as long as its bytes. Our lanes packed with LZ4 alone, which was [chosen on the stand-in's memory](compression.md).
On real memory it leaves 1.4 to 1.5 times the bytes of QEMU's Zstandard, so a VM that moved by lanes at 2 Gb/s would take that much longer than under QEMU.

## The data

One sixteenth of the non-zero RAM of each VM of `testing/bench/tenants` was dumped for tuning, 380 MiB in all. The checks used another sixteenth, taken later,
and 200 MiB of a Debian system's `/usr/bin` and `/usr/share`, which stand for local disks. A throw-away C program packed them with the libraries that we link.
Sizes are exact. Times are a thread's CPU time on an AMD EPYC under a load of 50 to 160, and varied by a fifth from one pass to the next.

| Option | JVM | nginx | PostgreSQL | Redis | All | Packs; unpacks, s/GB |
| --- | --- | --- | --- | --- | --- | --- |
| **LZ4**, in blocks of 32 KiB | 0.397 | 0.673 | 0.663 | 0.742 | 0.627 | 1.3; 0.3 |
| Zstandard -1, in frames of 1 MiB | 0.266 | 0.598 | 0.562 | 0.659 | 0.530 | 1.9; 0.5 |
| **Level 1** | 0.234 | 0.541 | 0.407 | 0.515 | 0.426 | 2.4; 0.8 |
| **Level 2** | 0.228 | 0.531 | 0.352 | 0.480 | 0.398 | 2.9; 0.8 |
| **Level 3** | 0.222 | 0.523 | 0.337 | 0.458 | 0.385 | 4.4; 0.9 |
| Level 1, in frames of 128 KiB | 0.245 | 0.548 | 0.434 | 0.517 | 0.438 | 2.2; 0.8 |
| The same of 256 KiB | 0.239 | 0.541 | 0.421 | 0.508 | 0.429 | 2.4; 0.8 |
| The same of 512 KiB | 0.236 | 0.542 | 0.421 | 0.516 | 0.431 | 2.7; 0.8 |
| Level 1, with pages that look random left out | 0.234 | 0.541 | 0.408 | 0.515 | 0.427 | 2.3; 0.8 |
| The same, and text in a frame of its own | 0.235 | 0.542 | 0.414 | 0.513 | 0.428 | 2.9; 1.0 |
| Level 3, sorted likewise | 0.224 | 0.524 | 0.359 | 0.466 | 0.393 | 4.4; 1.0 |
| Level 2's search, with a table of 2^17 | 0.228 | 0.529 | 0.347 | 0.467 | 0.392 | 3.5; 0.8 |
| The same, with matches from 5 bytes | 0.230 | 0.531 | 0.347 | 0.467 | 0.393 | 4.2; 1.1 |
| 2^16, from 7 bytes | 0.228 | 0.533 | 0.359 | 0.490 | 0.404 | 2.9; 0.8 |
| 2^15, from 5 bytes | 0.232 | 0.534 | 0.355 | 0.491 | 0.404 | 3.1; 0.9 |

| Check | LZ4 | Level 1 | Level 2 | Level 3 |
| --- | --- | --- | --- | --- |
| The other sixteenth | 0.599 | 0.410 | 0.385 | 0.373 |
| Its packing, s/GB | 1.5 | 2.9 | 3.4 | 5.9 |
| A system's files | 0.573 | 0.398 | 0.378 | 0.364 |
| Random bytes: a try, s/GB | 0.07 | 0.15 | 0.11 | |

The two databases hold generated English, which favours level 2 more than real files do: 7 to 13% against 5%.

**Wrong guesses.** I expected that sorting a batch's pages by kind would clean up Zstandard's tables. It gained nothing, since a batch is mostly of one kind already.
Nor did any setting by hand beat the plain levels by enough to keep. Level -1 gives up half of level 1's gain for a fifth of its time. And a frame needs no
state from the one before: 128 KiB, the smallest batch, is within 3% of 1 MiB. So each cargo is one frame, and a lost link needs no care.

## The roofline

The tenants have 6.4 GB that are not zero. Reading, hashing and storing cost about 0.4 s/GB, and TLS with TCP about 1 s for each GB on the wire, on both hosts together.

| | Wire at 2; 10 Gb/s, s | CPU, s | The same on ten free cores, s |
| --- | --- | --- | --- |
| Plain | 25.6; 5.1 | 9 | 0.9 |
| LZ4 | 15.6; 3.1 | 17 | 1.7 |
| Level 1 | 10.7; 2.1 | 28 | 2.8 |
| Level 2 | 10.0; 2.0 | 30 | 3.0 |
| Level 3 | 9.7; 1.9 | 44 | 4.4 |

QEMU's level 1 has the third row's wire. So at 2 Gb/s level 2 can reach 0.94 of its time, and level 3 can reach 0.91 for half as much CPU again.
At 10 Gb/s on 12 cores, level 1 would gain a tenth over LZ4, and take every core for it.

## The choice

`packing/choice.rs` decides for each cargo, from the copy's rate, the kind of round and the host's cores.

- **Zstandard takes only idle cores.** It must fill the link with half of them, and with a quarter of all cores, or three. A quarter of one core is always allowed. Idle time is read from `/proc/stat`, at most
  ten times a second and only while pages shrink. The daemon's own time counts as idle, or packing would drive itself out. A stream's wait for a core would be
  cheaper to read, but says nothing, since streams outrank vCPUs. The simulator's cores are always idle.
- **A higher level must earn its cores.** Level 2 is used up to three cores, which is 2.6 Gb/s, and level 3 up to one.
- **Streams follow the codec.** A stream packs and then sends, so Zstandard gets 3 for each core that it needs. With 1.7, [a fifth of the link idled](vm-speed.md) during a database's copy. Memory that does not shrink gets no more than before.
- **The final pause gets what arrives soonest.** A batch waits 3.7 ns a byte for Zstandard's two ends, and 1.6 for LZ4's, which saves 1.5 ns at 2 Gb/s. So it is LZ4 up to about
  that rate, and beyond it plain as before. Below 720 Mb/s, level 1 arrives sooner still. Brief later rounds are packed likewise, since their speed predicts the pause.
- **No codec** is used where LZ4 on all the streams' cores could not reach the link's rate.
- **Only LZ4 probes.** A stream tries Zstandard after a block has shrunk, and stops when a frame does not. So random memory costs what it did. The price is that
  memory which only entropy coding shrinks, such as base64, can go plain.

Local disks' bytes have threads of their own for packing, which ask the same policy.

The destination's cores are not asked about. It unpacks for a quarter of what packing costs.

A source asks in its greeting, and uses Zstandard only if that connection's destination answers, which 0.5.1 does not. The destination takes frames for cargoes of
at most 1 MiB, shorter than their cargo, and unpacks straight into the cargo's own buffer. So a frame can make it neither allocate a window nor write beyond that.

## Moves of real tenants

Three of the four tenants, without the JVM, moved twice in turn on eight cores of a machine whose load was 90 to 120. No core was idle, so the lab was shown a `/proc/stat`
that said otherwise; by itself it would have chosen LZ4. The build with LZ4 alone was a release build, and the one that chooses was a development build.
**So only the bytes compare.** The aims for time and CPU were not met here, and have yet to be measured on a quiet machine.

| Link | | MiB sent | Time, s | CPU, s | Worst blackout, ms |
| --- | --- | --- | --- | --- | --- |
| 2 Gb/s | QEMU, level 1 | 2,229; 2,231 | 10.7; 10.2 | 32; 31 | 91; 57 |
| | LZ4 alone | 3,157; 3,162 | 15.8; 16.9 | 25; 30 | 47; 35 |
| | Chosen | **2,056; 2,055** | 16.2; 12.7 | 41; 42 | 57; 33 |
| 10 Gb/s | QEMU, plain | 4,633; 4,654 | 4.7; 5.8 | 16; 16 | 80; 209 |
| | LZ4 alone | 3,181; 3,185 | 5.5; 6.1 | 20; 19 | 71; 82 |
| | Chosen, which is LZ4 | 3,187; 3,186 | 7.8; 7.8 | 32; 30 | 74; 112 |

The last two rows do the same work, so their difference is probably the build's. That was not checked.

In a profile of the daemons and the destinations at 2 Gb/s, the streams' threads took 26 s, nearly all in Zstandard, and the destination's kernel 4 s to clear fresh pages.
QEMU spent 6.5 s a GB in all, and the roofline of level 2 is 4.7. So 0.9 of its time for 0.6 of its CPU cannot be had from a codec.
With LZ4 alone, the same bytes cost 5 to 10 s more on the slow link than on the fast one. Something takes over half a core for as long as a copy lasts, perhaps the source's scans of its log, which were not profiled.
