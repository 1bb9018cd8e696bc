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
