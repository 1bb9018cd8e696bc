# When an outcome must be late, or missing

An outcome is true only if the hosts have already acted it out, or will obey it. Where two runs look the same to the ledger and end on
opposite sides, and no host can be bound, any outcome is false in one of them.

| Case | The two runs | Why no pledge |
| --- | --- | --- |
| The ledger has no majority | Any | Nothing can be recorded. |
| Both hosts are silent after the clearance | Go arrived, or did not. | Nobody answers. |
| Both have lost power after it | The same | The guest died in both, and left no trace. Only a flush inside the blackout could leave one. |
| The source died sealed, and the destination is silent | It has heard of the death and run, or has died unverified. | The source has nothing left to give up. |
| The same, but the destination's process hangs | It wakes and runs, or dies. | A commit needs a checked copy. An abort says that the guest is on a source that is known to be dead, and bars the only process that can run it. |
| The source died sealed and has fallen silent, and the destination has lost its marks | The copy died unverified, or ran with the source as its witness. | Neither has a copy. Version 0.3.0 aborts here, and so [hides that run](bugs/abort-overtakes-the-witness-of-a-run.md). |
| The source's process hangs at `recalled`, and the destination is silent | It wakes and runs, or dies and the destination runs. | It may wake by itself, so it cannot pledge a commit. An abort binds the destination, which is silent and may run 0.3.0. |
| The host that answers runs 0.3.0 | The silent one ran, or renounced. | It obeys its peer, whatever the ledger has shown. |
| The ledger restarted after ready, or etcd had an election at the deadline and [a controller is silent](bugs/election-at-the-deadline-bars-the-pledge.md) | An earlier incarnation or term showed the other host's pledge, or did not. | Two pledges contradict each other. |
| A VM with a writable disk, under a supervisor of 0.3.0 or with qcow2 bitmaps | The silent host's copy lives, or has died. | In the second run the pledger must save, and such a file has no memory. |

The two hung cases could be forced to an abort by ending a whole copy's process for a file, or by hiding a death from the destination. That risks a guest
that can be kept, on a disk that may be full, to write a word that nobody can act on before the process wakes. We wait instead.

A late outcome frees its seat in the fleet's limit. It holds up only its own guest, that guest's spread group, a seat of its drain, and the drains of its two hosts.

## The stopped guest

After go, the source cannot tell a destination that runs the guest behind a cut from one that never got the word. Resuming would run it twice in the first
case, so it waits. No number of further messages helps, since the last can always be lost. For the same reason a destination that dies after ready
costs a save, and whatever it ran before its machine died is gone with its memory. Holding back commands until the source has left would only
move that moment: a machine that dies one step later takes the whole guest.
