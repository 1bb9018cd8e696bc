# A quick CI

**Problem.** `.ci/run` took 33 minutes on 32 cores. Every step waited for the last, and `cargo test` ran its programs one after another.

**What the time was.** On a busy machine, the 1,647 tests took about 9,500 s between them, most of it spent waiting. One test of 756 failed system calls took 365 s by itself.

| Change | Gain by itself |
| --- | --- |
| That test's cases at eight sites side by side | 365 s to 25 s |
| One pool for all tests, by `cargo nextest` | 289 s for 1,773 tests. We did not time them in series. |
| Builds, lints and loom side by side, each in its own folder | 673 s of steps in 277 s |
| The outside checks and both audits side by side | 585 s of steps in 176 s |

Those are single runs from a fresh clone. Together they gave 932 s, with the same checks, limits and seeds, and no retries.

**A wrong guess.** We put the planted bugs beside the builds, and waited for both. They build three times in series and took 459 s, so most cores idled for three
minutes. They now go on beside the outside checks too.

**What failed.** With the fault table in the plain pool, on a machine that was also compiling, 8 of its 11 tests missed their moves' limits. Its tests now start first and count as
four each. Those that only compute come last.

**Not tried.** Planted bugs as switches at run time would end the rebuilds, but would put each bug into the product's source.

The pool also showed two races in tests. A harness could start a job twice, and `a_late_stop_is_undone` could freeze QEMU at a moment when no stop would be sent.
