# Model checking the production rules

## The problem

The faults that matter here need five or six unlucky events in one order. A model checker finds
those, but a model that is written apart from the code proves only itself. So the models hold real
`Authority` values, and call `handoff::host` and `Decision`. That makes each state large, and the
work was in keeping their number small.

## Decisions

**Whatever was said stays in the air.** The handoff model has no queues and no replies. Every ruling
that a ledger ever held, and every testimony that a host ever gave, may arrive at any later time,
again and again, or never. One set stands for loss, delay, repeats and reordering, and it allows more
than any network does. In the same way, any copy may take its recovery step at any time, which stands
for every timeout and for a daemon's crash at every step.

**Progress is checked as safety.** stateright's `eventually` looks only at paths that end, and a
protocol with retries has few of those. Instead, in every state, the model drops all messages, lets
hosts and controller retry for at most eight rounds, and demands a good end. A hang then has a
shortest trace, like any other failure. The price is a whole recovery from each state.

**One spare disk.** "Any older disk, more than once" suggests keeping every past state of the
ledger, which would make every path a state of its own (reasoned, not built). The model has one spare
disk. It can be overwritten at any time, and a restart may swap the two. That reaches old disks from
either branch of history. With `--rivals` the swapped-out ledger stays alive and keeps choosing.

**One unruly attempt.**

| Two attempts, one ledger restart | States |
| --- | --- |
| Both through the ledger and the air, with one host fault | Not finished after 100 s on 8 threads |
| Only the first; the second just moves the guest on or back | 146,634 |

Attempts touch each other only through the guest's copies, so the second need only provide those.
`--unruly 2` still runs the full product. The first row was also measured while the defect in item 3
below made the space infinite, so it overstates the gain.

## What the models found

1. A double run in 15 steps: two hosts that know nothing counted as proof of an abort.
2. A double run in 17 steps, with rival ledgers: an abandonment that was not written down.
   [The handoff](handoff.md) has both. Reading the rules had suggested them a few minutes earlier.
3. The fix for the second filed a receipt on every repeat. The model showed that by never ending: a
   search without any fault ran past 25 s where 106,003 states had been enough.

The authority and the gate had no fault that a model or loom could find.

## Wrong guesses

- *A small timeout means a large state space.* I spent two reductions on item 3 before I tried the
  smallest bounds and saw that they did not end either.
- *An orderly attempt can skip the ledger.* It then had two verdicts, or none, and gave three false
  alarms. It now goes through `Decision` like the first, only without delay.
- *Three callers with repeats will fit.* Receipts are a log, so every order of commands is its own
  state. That search had taken 18 GiB when I stopped it. Two callers with repeats, or three without,
  take seconds.
- *The model covers the reboot hang that started this project.* It cannot. A stop waits for a running
  reset inside the gate, so the authority never sees the two overlap. My first planted bug, a reset
  that clears all holds, was unreachable for that reason. The real one belongs in the gate, and loom
  catches it there.
