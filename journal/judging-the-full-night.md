# A rig that can judge the full night

**Problem.** After the full night with faults, the check of every guest was stopped after five minutes. The run's client used five of its eight cores, and may itself have refused most pauses.

## The check

These causes come from reading the code. The night itself was not repeated for them.

| Cause | Change |
| --- | --- |
| Meters were read 128 at a time and in order, so each dead guest held up all behind it for 2 s or more. | All guests get one try, and those that failed then wait together. |
| A client tried a dead controller again every 5 s, with that one's whole share of the calls. | One call tries it, and the others wait for that answer. This is in every client. |
| A checksum that got `hold_lapsed` ended the set-up, or would have counted its guest as missing. | It is repeated. |

A rehearsal on 14 network namespaces had 48 hosts, and lost an etcd member, a controller and 12 hosts for good. Its check took 4 s, and passed with the vCPUs' records.

## The client

A release build spends about 190 µs on a call, which is the night's five cores. The profile is flat: 39% in HTTP/2's connections with their system calls, and about 15% in the allocator.
These figures are of debug builds at 2,000 pauses a second, on four cores that the lab shared.

| Change | Cores | Pause p50, ms |
| --- | --- | --- |
| None | 0.71, 0.72 | 114, 83 |
| One thread for each client (a0f33558, taken out again) | 0.65, 0.65 | 130, 178 |

The client now allocates with mimalloc, and its deadlines stay out of HTTP/2's table of headers, which was 6% of the profile. Neither gain was measured.

I had guessed that threads which wake each other were most of the cost. They were a tenth.
