# What the fault table expects

## The problem

The table had 320 cases, and one rule of its own: a stall limit in some cells. It accepted any guest that was lost
with a machine, and knew nothing of a process that dies alone, of a ledger's disk, or of two faults at once.
Those were where guests had been lost, frozen and run twice.

## Options

| Option | Verdict |
| --- | --- |
| Write down each cell's result | It would only say that nothing has changed, and timers make some cells go either way. Not tried. |
| **Say the worst that the promises allow, each time with its reason** | Chosen. The rules were written from the handoff's design, before the first run on it. A better result passes. |

The first run, of 606 cases with a running guest, passed them all. So five bugs were built into the binary, one at a time.

| Bug | Cases that failed | What the table said |
| --- | --- | --- |
| A source that has given the guest resumes on a timer | 2 of 2 | It went on from an earlier step. |
| A source resumes although the destination ran | 1 of 1 | The same. |
| A source ends its copy when the destination has no trace | 1 of 1 | Lost for no need. |
| A destination never renounces on a timer | 1 of 1 | A stall of 5,080 ms. |
| `landed` follows `given` | 2 of 2 | `landed` was false. |

## What went wrong

- A source that was frozen in its final pause showed a stall of 234 ms, where 5 s were due. The lab searched `/proc` for the
  guest while the host waited at its step, and the likely cause is that the source had taken the guest back by then. The search now
  comes at `copying`, and each case reports for how long its host was held: 16 ms at the median.
- Pauses seemed to take 4 s when etcd's disks were copied. The copy ran on the callers' own thread.
- With a load average near 400, moves that met no fault overran their 300 ms, and failed 12 cases on the embedded ledger and
  dozens on etcd. The limits stayed as they are, and the table asks for an idle machine.
