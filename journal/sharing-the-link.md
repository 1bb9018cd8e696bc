# One guest at a time, on several streams

## The problem

A source has three attempts recorded at once. They can share the link evenly, or one can have it while the others wait. And each can use one stream or several.

Measured with the copy as of commit a544e87, which has every rival behind a `TRY_*` variable, with `stillpoint lab run scenarios/NAME.toml --json` on a quiet 32-core AMD EPYC virtual machine (AVX2, no AVX-512) whose memory had been touched once. Each number is one run; where there are several, all are given.

## One guest or several

| Scenario | Guests at a time | `ratio` | Wire, GB | `lost_work.overall` |
| --- | --- | --- | --- | --- |
| `night` | One | 1.049, 1.052, 1.053 | 16.69 each | 0.20%, 0.24%, 0.24% |
| `night` | Three (`TRY_ALL_AT_ONCE=1`) | 1.051, 1.056 | 16.91, 16.91 | 0.17%, 0.17% |
| `hot` | One | 1.098, 1.109 | 6.49, 6.52 | 5.4%, 5.7% |
| `hot` | Three | 1.153, 1.161 | 6.84, 6.85 | 6.6%, 6.9% |

One at a time. A copy that takes three times as long gives its guest three times as long to spoil pages: the bytes beyond the floor double on `night` and rise by 70% on `hot`. On `night` the time is the same all the same, probably because more streams are ready whenever one wakes late.

## One stream or several

| Scenario | Streams | Result | Engine CPU, s |
| --- | --- | --- | --- |
| `night` | 1 (`TRY_STREAMS=1`) | `ratio` 1.565 | 67 |
| `night` | 6 | `ratio` 1.049, 1.052, 1.053 | 87, 86, 87 |
| `hot` | 1 | `ratio` 1.378, `least_progress` 0.06 | 23 |
| `hot` | 6 | `ratio` 1.098, 1.109, `least_progress` 0.15 | 22, 28 |
| `giant` at 8 GiB | 1 | 7.1 Gb/s | 18 |
| `giant` at 8 GiB | 8 | 35.8 Gb/s | 24 |
| `giant` at 8 GiB | 16 | 56.1 Gb/s | 27 |

Several: one for each 1.7 Gb/s of the link, and without a limit five for each eight cores. A bare TLS stream carries 23 Gb/s, so I had first planned on four for 10 Gb/s. But a stream here reads the guest, encrypts and sends in turn, and carries 7 Gb/s on a quiet machine and less on a busy one. With four, the largest guest of `night` got about 70% of the link, and the rest went to the guests behind it.

## When the limit is not the bottleneck

The schedule lets a later copy use whatever the limit leaves. A run of `faults.toml` on an overloaded machine showed what that does when the path carries a third of the limit. The link always looked idle, so two 512 MiB guests copied at once, both missed a deadline that either would have met alone, and the drain retried them together, again and again. I had seen that copies would run at once there, and had judged it harmless.

Forbidding a second copy would have given up filling the gaps that the first leaves. Instead a first round that needs more than half of its remaining time says so, and later copies begin no batch until it is through. A test splits a slow path between two copies, and fails without that rule.

Reading that code again turned up a second starvation. A copy that had waited long for the ledger ranks last, and noticed its clearance only between rounds, so one round could sit behind a large copy until the deadline.
