# Moves overran their blackout in CI, with no fault

**Found by** CI, in three of four whole runs.

**How it showed.** One of the fault table's two tests with local disks failed in the suite's first half minute. A move had spent 160 to 330 ms on the stop or on the last pages, and rightly aborted.
`a_move_costs_few_threads_flushes_connections_and_files` failed twice, at least once in that way.

**It is no regression.** We timed 8 VMs' moves with local disks beside 24 other labs, six times on each commit, in turn, on a machine with nothing to write back. None overran.

| Stall, ms | 0.5.0 | 945d3df1 |
| --- | --- | --- |
| Alone (24 moves) | 48 to 86 | 49 to 80 |
| Beside the others (48 moves) | 57 to 154 | 52 to 139 |

**Likely cause.** A stop waits for the guest's reads and writes, which go past the cache. CI began the table just after builds that leave gigabytes to be written back.
On the same kind of machine, a read of 4 KiB took 60 to 370 ms over forty times in five minutes of builds, and once in five minutes of tests after a `sync`.

**Not shown.** We could not make the table fail at will. It failed once beside a burst of writes and a traced lab. It passed beside a loop of writes, and beside busy loops on all its cores.
So no failing stop was traced.

**Fix.** `.ci/run` syncs before the tests. No test has changed.

**Failed attempts.** Second readers rejected running the test alone, and staging overruns again, as loosening. The lab's copy of an image at each sync was a wrong guess: it mostly takes under 10 ms.

**Cost.** CI waits for that sync. The product did not change.
