# Flushing a snapshot as it is written

## The problem

In `night.toml` the longest stalls lay almost wholly in the handoff, and shrank to 10 to 17 ms when
the lab's folder was on tmpfs. The embedded ledger's sync was waiting behind the single sync of a
180 MiB snapshot on the same disk.

## Options

| Option | Longest stall in `night` | Cost |
| --- | --- | --- |
| One sync at the end (a216f2f) | 44 to 84 ms | |
| **A sync after every 4 MiB** | 13 to 43 ms | A snapshot is written at about half the speed of `dd`. |
| Put the ledger on a disk of its own | Not measured; tmpfs suggests 10 to 17 ms | It is no default. |

The two measurements were made on different machines of the same size, with other changes between
them, so they show the direction and not the size of the gain. Snapshots were not timed before the
change.

## The choice

Sync as it goes: one guest's backup should not lengthen another's blackout. Up to 512 MiB of captured
pages wait in memory for the disk, so the hold of a small guest is no longer. A larger guest is held
until all but that much is on the disk, which is the real price.

## Getting the speed back

I had blamed the flushes alone. A small program wrote 1.5 GiB in
each of these ways, while another committed 12 KiB every 3 ms as a ledger does. Each cell is the
range of three runs on a quiet 32-core virtual machine with ext4.

| Way | MiB/s | The other's commit: p95, ms | Its worst, ms |
| --- | --- | --- | --- |
| One sync at the end | 2,215 to 2,499 | 9 to 19 | 40 to 272 |
| Write 4 MiB, then sync it (fa9bd5b) | 1,883 to 1,920 | 1.4 to 2.2 | 20 to 23 |
| **Sync 4 MiB while the next are written** | 2,871 to 3,268 | 1.1 to 1.4 | 20 to 22 |
| That, and drop the synced pages from the cache | 2,465 to 2,969 | 1.2 to 1.5 | 13 to 23 |
| Sync 16 MiB while the next are written | 3,731 to 3,902 | 2.6 to 3.9 | 20 to 22 |
| `sync_file_range` after each MiB, and a sync after 8 | 2,261 to 2,592 | 1.0 to 1.6 | 15 to 23 |
| `O_DIRECT`, a MiB at a time | 1,881 to 2,123 | 1.0 to 1.2 | 17 to 26 |
| `O_DIRECT`, four writes in flight | 2,466 to 2,477 | 3.8 to 4.7 | 17 to 27 |

I expected `O_DIRECT` to win. Overlapping beats even the single sync, since the disk works while the
pages are still being copied. The worst commit includes the time in which the file was deleted.

With that alone (4b7bb9c), a 4 GiB guest that is 70% full took 1,773 ms, which is 1,620 MiB/s. The
capture was now the slower side: one lane was filled by the guest and emptied by the daemon in turn.
It now uses up to three, which gave 1,595 ms, and the writer is the limit again. On a shared machine,
for a guest of 256 MiB, each cell the medians of two rounds of seven:

| | Until the answer, ms | The guest's hold, ms |
| --- | --- | --- |
| Before (fa9bd5b) | 173, 175 | 164, 157 |
| Flushes overlap (4b7bb9c) | 142, 151 | 139, 147 |
| **And three lanes** | 118, 124 | 108, 118 |

That is still short of the small program. Each chunk is a trip to a blocking thread and an unaligned
write, which I did not try to merge.

A restore read, hashed and stored on one thread, and took 1,348 ms for that guest on a shared
machine. Now six threads take turns to read, so that a disk still sees one sequential reader: 625 ms
on the quiet machine.

A file whose request is not yet closed is synced again before it is shown. A daemon may have died between its rename and its sync, and a repeat would acknowledge it.
The tester of the record, a model, read this in the code. The file survived the one power cut that was tried, on ext4, and no test shows the loss.
The first fix synced each folder as it was opened. The next tester, a model, showed that a controller then did not start while its device hung.
