# Judging P6 and final answers from the truth

The history checker sees only what clients saw, so it excuses any loss after a machine has died. The simulator knows
each copy's fate. It now judges each end of a whole copy when it comes, and each final answer when it is given.

A recovery may undo commands. The checker could have learnt that, but every rule of it assumes one line of epochs.
So it gets a guest up to its first recovery, and the truth goes on judging the rest.

## What it found in the engine

Each has a script, which fails with the fix taken out.

| Fault | Fix |
| --- | --- |
| A move that neither host began got no outcome after the ledger restarted. | A daemon that has run since before the move says that it never began. |
| A source whose guest had only just arrived said that it had no trace. The guest could never move again. | It says `kept`. |
| A copy was saved, though the ledger had the other's renunciation. Found by reading. | "No trace" counts only from a controller, which adds what the ledger knows. So a save now needs the ledger. |
| An old ledger heard of a deletion and then of the last move, and called the guest lost. | The deletion follows the placement. |
| A stranded move stayed open when its source passed to another controller. | Every controller looks again each second. |
| "No trace" brought a forgotten move back, without an outcome. | It rebuilds nothing. |
| A move whose source died sealed got no outcome if the destination had lost power. | It expires when both hosts have finished. |
| A list on an empty ledger that had heard only of a move awaited no host. | It names that move's hosts. |
| One failed read made a host start without its revocations. Found by reading. | It refuses to start. |
| A host answered `not_here` to a pause that had left with the guest, whose hold stayed for ever. | It answers `unreachable`, and withdraws the pause. |
| A repeated create started a second guest, since the first one's first host was never told its name. | That host is told too. |
| A destination ended a whole copy that was silent for 2 s, while the source's was gone. | It calls the move off, and ends the copy only on the source's word. |
| A drain stood for ever. Its mover had seen an abort and refused the step, and its planner had missed the abort and kept it. | The mover drops the step. |
| A list of snapshots did not name a silent host that an empty ledger knew only from a move or a drain. | It names every host that the ledger mentions. |
| A host answered `unreachable` to a pause that only a sealed copy had seen. | It says where the guest went. |

One first fix was wrong. It recorded a destination that never began as `dropped`, and
[the model](handoff-model.md) showed that this could run a guest twice.

## The 13 of 100,000 seeds that failed

- Three are the fixes above for a source that died sealed, the pause, and the repeated create.
- Five demanded true answers of a ledger that had gone back unnoticed. Four of them were a false `landed: lost`.
- In three the simulated operator was at fault: two missed a migration before it was trimmed, and one gave up retiring hosts at the first refusal.
- Two are the fixes for the silent copy and the list of snapshots.
