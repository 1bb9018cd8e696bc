# An excuse needs its own cause, at its own time

A reviewer, a model, traced nine seeds that failed on 0.3.0, and listed judges that had been loosened or could not fail. Every excuse
was then taken out, and put back only as far as seeds showed a need that the guarantees name.

## Judges that blamed the engine wrongly

| Seeds on 0.3.0 | Mistake | Now |
| --- | --- | --- |
| 9019848, 9028669, 9032128, 9052044 | A last call outlasted a migration's record, and nobody listed it. | The operator lists migrations until the run ends. |
| 9031449, 9057782, 9074767 | A wiped host that had its list back was held to a revocation that it had not heard. | A revocation that succeeds binds every host. One that names hosts binds those that are wiped later. |
| 9019958 | A host that was given up counted as dead while it was only cut off. | The history has both times. Skipping moves whose copy ran would have excused more, and missed paused guests. |

The ninth, 9099475, was the engine's: [a deleted snapshot's repeat took another](bugs/deleted-snapshots-repeat-takes-another.md).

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

They found one bug: [a shared word outlived an uncordon](bugs/shared-word-outlives-an-uncordon.md).

## Left open

Fresh seeds failed after that too. All but two have since been traced.

| Seeds | What happened | Whose fault |
| --- | --- | --- |
| 14007240, 14028912, 14037034 on cdb0fc4 | A move with a deadline under 0.2 s, whose host's daemon died, got its outcome 4 to 13 ms late. | The engine's: the margin was shorter than a pledge's round trips. |
| Rollout 14005810 on cdb0fc4 | A rollout showed more cordons than `max_hosts_down`. | [The engine's](bugs/rollout-shows-ended-turns-after-an-old-disk.md). |
| 20018559, 20025199 on 9b65939 | A host took a token whose revocation had succeeded. | [The engine's](bugs/revocation-succeeds-while-a-host-has-it-only-in-memory.md). |
| 20056917 on 9b65939 | A saved copy blocked a drain for good. The answer to its guest's create had been lost, so no client knew it. | The simulated operator's. It now recovers such a guest, as the blocker asks. |
| Rollout 14007985 on cdb0fc4 | A saved copy kept its host from being safe for good. | Not traced, since it passes on later code. It looks like the row above. |
| 20050315 on 9b65939 | The ledger and one host lost their disks, and a repeated create took the name of a guest that a silent host then saved. Its recovery was refused. | The simulated operator's. It now deletes the namesake, and the recovery must then succeed. |
| Rollout 21005732 on 31939a3 | A host was handed out twice. Every disk that had the first hand-out was lost, and the only other host had been down for it. | The judge's, which took every living host for a keeper. One that a fault kept from storing it, and whose disk has never had it, now counts as none. |
| 61049361, 61083869 on 0.4.0 | A move of 21 ms was said to overrun a deadline of 0 s. The call that was sent first was answered last, by a ledger that had rebuilt the move without its deadline. | The judge's. Each look is then held to its own deadline. |
| 5005178 on 4264a32 | After 17 losses of the ledger in 6 s, with its links being reset, a living host was retired. | Not traced. |

The checker gave an undecided migration the whole length of the call that read it as doubt. It now dates the start by the quickest answer, so a
slow one excuses only what no other refutes.
