# The baseline

Later versions are measured against a1649f7, whose subject starts with `Baseline:`. From it on,
the workload generator and the report's definitions change only with a journal entry and a rerun of
both sides.

It is the first whole Stillpoint, before any work on speed: pre-copy over TLS, no compression and no
differences, and a handoff that the ledger decides.

Three runs each of `stillpoint lab run scenarios/NAME.toml --json`, on a quiet virtual machine with
32 AMD EPYC cores, at 6203a38, a few small fixes earlier. In all nine every guest moved, no promise
broke, nothing aborted, no pause was refused, and `load_delivered` was 1.00.

| Scenario | `ratio` | `stall_ms.max` |
| --- | --- | --- |
| `night` | 1.09, 1.10 and 1.46 | 35 to 112 |
| `hot` | 1.10 to 1.15 | 8 to 10 |
| `storm` | 1.26 to 1.35 | 16 to 25 |

The 1.46 misses the bar of 1.3. It was the first run on a fresh machine, whose own hypervisor had
not yet backed its memory: the engine used 142 s of CPU, against 82 s later. A benchmark needs a
warm-up run, and a destination pays dearly for the first touch of each page.
