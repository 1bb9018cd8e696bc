# One controller writes a move's end

## The problem

Every controller ran a task for every attempt. The two hosts reported to different controllers, which wrote one after the other,
each from its own view. Views that lagged turned that into refused writes, repeated calls and questions.

`scripts/handoffs/budget.rs` counts one move of a drain, with three controllers on the simulated clock (12 moves, 8 seeds):

| | Transactions | Refused | Keys | Bytes | Calls | Questions |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 4 | 0 | 9 | 4,870 | 5 | 0 |
| After | 3 | 0 | 8 | 3,670 | 5 to 6 | 0 |
| Before, views 600 ms behind | 4 | 4.2 to 5.0 | 9 | 4,880 | 9 | 1 |
| After, the same (the worst seed that was read) | 3.2 | 0.8 | 8.2 | 3,950 | 7 | 0 |

The changes were counted only together, and CPU time was not measured.

## The choice

- An attempt that goes well has an entry in one set of timers, and no task.
- A controller passes a host's last word to the move's starter, where the first word waits 50 ms for the second.
- The starter builds on its own last write, whatever its view shows, and answers once the write is durable.
- A host is questioned after a move only once the view has caught up.

These were only reasoned about:

| Option | Why not |
| --- | --- |
| Hosts report to the starter | Each destination would need a handshake with it. |
| The source carries the destination's word | Hosts of 0.4.0 cannot, and the word dies with the source. |
| The starter asks the destination | That must still report unasked soon, in case the source is dead. Under lag both would happen. |

## What is left

I expected no refusal under lag. But audits wrote the record of a guest that had arrived before the view had its move's end, and that conflicted.
An audit now leaves this to the move, which gives 3 transactions, 8 keys and at most 0.17 refusals in each of the 8 seeds.
The whole record is still written three times. Its changing part belongs under a small key of its own.
