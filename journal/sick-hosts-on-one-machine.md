# Bringing the slow night to one machine

**Problem.** [The full night](where-the-night-goes.md) takes four times its floor, and one move in 25 aborts, mostly while it waits for the destination's check.
No scenario on one machine showed that, so no cure could be tried there.

**Options.** A `[[sick]]` table freezes hosts again and again, or puts them on one core with busy threads. All runs are of a hundredth of `fleet.toml`: 450 guests leave 30 of 60 hosts, and the floor is 22.7 s.
Each is one run with seed 1, on 0.5.1's engine and 32 otherwise idle cores, which two runs shared at a time. None that ended broke a promise.

| Sick sources, destinations | Stall, awake, ms | Busy threads | Drain, s | Over the awake floor | Aborts |
| --- | --- | --- | --- | --- | --- |
| 0, 3 (`uneven.toml`) | 100, 130 | | 27.3 | 1.20 | 0 |
| 2, 3 | 100, 130 | | 42.2 | 0.96 | 0 |
| 3, 3 | 200, 200 | | 55.4 | 1.05 | 0 |
| 3, 6 | 150, 60 | | 84.8 | 0.96 | 0 |
| 3, 6 | 100, 20 | | 106.4 | 0.93 | 2 |
| 3, 10 | 250, 250 | | 61.4 | 1.23 | 0 |
| 3, 3 | | 8; 32; 64 | 24.6; 30.0; 41.2 | 1.09; 1.32; 1.82 | 0; 0; 1 |
| 6, 6 | | 8; 32 | 25.0; 30.8 | 1.10; 1.36 | 0; 0 |
| 12, 12 | | 48 | 52.7 | 2.33 | 10 |
| 3, 6 | 100, 130 | 32 | 70.3 | 1.49 | 5 |
| 3, 15 | 100, 300 | 48 | 62.3 | 1.87 | 32 |
| **3, 15 (`starved.toml`)** | | **96** | **94.5** | **4.17** | **65** |
| 6, 15 | | 64 | 137.0 | 6.05 | 38 |

Seven more had not ended after 150 s, when they were stopped: four with 128 or 192 threads, two with 96, and one with 64 and stalls. Two of those, and the last row, ran while other tenants took CPU from the machine.

**Choice.** `starved.toml` comes closest: 4.2 times its floor against the real night's 4.0, and 55 of its 65 aborts waited for the destination's check. It aborts more often, one move in eight.

**Wrong guesses.**

- That long stalls make the aborts. They hardly do. A final pause takes a few milliseconds and begins while both ends are awake, so it is usually over before the next stall.
  On a full core each of its many wake-ups waits, and that adds up.
- That a few busy threads would do. Linux favours a thread that has slept, so up to 16 of them cost a host almost nothing. The real machines' queues were of threads that had all just woken.
- That the awake floor is a floor. The kernel sends on from a frozen daemon's buffers, so a source can beat it by 7%.
