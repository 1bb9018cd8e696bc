# An excuse needs its own cause, at its own time

A reviewer, a model, traced nine seeds that failed on 0.3.0, and listed judges that had been loosened or could not fail. Every excuse
was then taken out, and put back only as far as seeds showed a need that the guarantees name.

## Judges that blamed the engine wrongly

| Seeds on 0.3.0 | Mistake | Now |
| --- | --- | --- |
| 9019848, 9028669, 9032128, 9052044 | A last call outlasted a migration's record, and nobody listed it. | The operator lists migrations until the run ends. |
| 9031449, 9057782, 9074767 | A wiped host that had its list back was held to a revocation that it had not heard. | A revocation that succeeds binds every host. One that names hosts binds those that are wiped later. |
| 9019958 | A host that was given up counted as dead while it was only cut off. | The history has both times. Skipping moves whose copy ran would have excused more, and missed paused guests. |

The ninth, 9099475, was the engine's: [a deleted snapshot's repeat took another](bug-deleted-snapshots-repeat-takes-another.md).

## Excuses that had to stay

With the excuses for a lost ledger off, 20,000 seeds and 5,000 rollouts broke no `max_in_flight`, placement rule, retirement or pause of a rollout.
These did fail, and [no design avoids them](limit-lost-records.md):

| What | When | Why it stays |
| --- | --- | --- |
| A second hand-out; a lost rollout or cordon; a denied guest | The ledger lost its disk, and the hosts that had the record lost theirs or were silent. | No copy is left, or none can be reached, and nothing says that there was one. |
| A revoked token works | The controller lost its ledger and its own list, and has heard no host that has the revocation. | The same. |
| A rollout shows too many cordons | An old disk brings back turns that had ended, until their hosts are heard. | No host too many is handed out, which is judged without excuse. |

Stricter judges also met answers that were true. A list that waits 1 s for one host is judged as of any instant of its call, in which a
rollout may take a turn back. A host whose guest leaves before its answer is read says `unreachable`. A move whose hosts both lost their marks has
no outcome and is not in flight; the judge now takes that from the simulator's facts, and no longer from the engine's prose.

They found one bug: [a shared word outlived an uncordon](bug-shared-word-outlives-an-uncordon.md).

## Left open

A controller that restarts takes a migration's age from the wall clock, so a jump of that clock shows in `elapsed_s`. A marked script shows it.

These fail on cdb0fc4, of 40,000 seeds and 8,000 rollouts from 14,000,000 on, beside [one that is fixed](bug-controller-takes-a-token-that-it-knows-as-revoked.md). None has a script yet.

| Seeds | What happens |
| --- | --- |
| Rollout 14007985 | A saved copy keeps its host from being safe for good. It passes on later code, perhaps by chance. 14008735 and 14023296 had an outdated copy, which no longer blocks. |
| 14007240, 14028912, 14037034 | A move with a deadline under 0.2 s, whose host's daemon dies, gets its outcome 4 to 13 ms late. The margin is probably too short for a pledge's round trips. |
| Rollout 14005810 | 15 ms after the ledger came back old, the rollout shows more cordons than `max_hosts_down`. |
