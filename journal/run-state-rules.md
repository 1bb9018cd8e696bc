# The run-state rules

## The problem

Several actors stop a guest for their own reasons: an operator, a snapshot, a reboot, a migration.
Where "paused" is one flag, the first to finish restarts the guest under the others. QEMU's reboot
hang (fixed in f962cac4c241) is the sharpest case: the waiter did re-check its condition, but a
reboot's resume had erased its request. Any design that saves a run state and restores it later
has the same fault in another form, because a command can arrive in between.

## Options

These were compared by reading how other systems fail. Only the last was built.

| Option | Fails when |
| --- | --- |
| One flag, or one enum with a saved state (QEMU, crosvm) | Two stops overlap. |
| One task owns the guest, and a migration runs inside it (Propolis, Cloud Hypervisor) | A pause comes during a copy: it waits or is refused, against P1. |
| An anonymous count (Xen) | A resume is repeated: it takes someone else's count. |
| One epoch for the guest, which a resume must match | A second pause comes: it makes the first holder's resume stale. |
| **A set of holds, each stamped with its own epoch** | Chosen. |

Running is derived in one function, `State::admission`. An abort restores nothing: it ends the
migration's own hold. Suspension is a separate field, so no resume can end it.

## Stop first, then take the hold

The obvious order is to record the hold, wait for the vCPUs without the lock, and roll back on a
timeout. That makes a half-taken hold visible. A resume, a withdrawal, a lapse or a seal can then
meet it, and each pair needs a rule.

`RunControl` instead keeps its lock, closes the gate, waits, and only then applies the command. A
timeout has nothing to undo, and to the model checker a command is one atomic step. The price is
that a wedged vCPU delays other commands of that guest for as long as the pause waits. Each of them
carries its own absolute deadline, so they are still answered within 2 s. No vCPU takes the lock
while it is inside the gate, so the wait cannot deadlock.

## Remembering requests

A repeat must not act twice, and the memory for that must cross in the final pause. In
`storm.toml` the busiest guest gets about 2,500 commands a second (a quarter of 5,000 pauses, and
their resumes).

| Option | Covers, at that rate | Bytes in the final pause |
| --- | --- | --- |
| The last 1,024 receipts, sent with the state | 0.4 s, less than one client timeout | about 25 KB: 10 ms at 20 Mb/s |
| Refuse by the sender's last seen epoch alone | Everything, but a `curl` user has no epoch to send | none |
| **The last 32,768, as a log that is copied ahead like memory** | 13 s, and for ever on a quiet guest | the few entries since the last round |

These figures are arithmetic, not measurements. Both mechanisms are in: the log serves clients that
send only a request id, and `seen_epoch` turns a repeat from beyond the log into a refusal. Daemons
always stamp what they forward, so a message that was delayed inside the cluster cannot act twice
however late it comes.

A repeat of a pause whose hold has lapsed is the one repeat that does not get the first answer.
"Paused at E" would be false, so it gets `hold_lapsed`.

## Wrong guesses

- *An explicit refusal needs no cleanup.* A pause that is refused for a passing cause
  (`switching_over`) leaves no receipt, because a sealed authority cannot write one. A repeated
  message could then take a hold after the caller had been told "refused". Review found it; such
  pauses are now withdrawn like those whose outcome is unknown.
- *`try_lock_until` enforces the deadline.* It succeeds on a free lock whatever the time, so a pause
  that had waited out its deadline in a queue was still carried out.
- *A flood of refused commands is harmless.* Refusals leave receipts and take no epoch, so 32,768 of
  them would have pushed the current epoch out of the window, and no request could have been recent
  enough. The authority now takes an epoch when that happens.
