# Where a move's flushes go

The budget of a move that a caller orders was 15 flushes, against 6 for a drain's. We traced 20 such moves among five hosts, which took 5.3 s and 305 flushes.

| Flushes | Of what | Why |
| --- | --- | --- |
| 200 | `notes.json` and its folder, on all five hosts | The request's id must outlive the ledger before the caller is answered. A drain's moves have no caller. |
| 61 | The same, on the two ends | The source notes that the guest has left, and the destination that it has come. Changes within 0.1 s share a write. |
| 44 | `stops.json`, on all five | The copies of the guest's stops, in batches |

On crowded cores the same moves took 20 s and 341 flushes, since fewer shared a write. Each write backs a promise.

**The notes are now a log.** A new file takes two flushes, and an append one. Each line of `notes.json` has all the notes, but the signed record only if that has changed.
The same 20 moves then took 192 flushes, and a drain's 20 took 87, so the budgets are 10 and 4. The file is still made anew after 512 KiB, after a failure, and about every 30 s, which tries the disk.

A file of its own for the record was not built: most of these writes change the record, and two files could disagree after a power cut.
