# A host waited for ever for one that the cluster had forgotten

**Found by** the simulator on 0.5.1, with `replay 73000411 --rollout` and `replay 73011589`. The product was wrong.

**How it showed.** A repeated stop, or the renewal of a hold that had lapsed, got `unreachable` for ever: "too few hosts".

**Cause.** No stop is durable while a former keeper of its guest's stops may vouch for an older copy, such as the source of its last move.
That wait ended when the keeper answered, or was retired. Here the keeper died, and the ledger and the last host lost their disks.
The host still knew the name, from the guest. The ledger did not, so `host retire` got `not_found`.

**Fix.** A ledger that has all its answers tells the host which of the names it has never heard of, and the host stops waiting for those.
The stop is then answered, with `durable: false`.

**Not done.** Calling them retired would have needed no change on hosts. But that mark stays until the other's daemon restarts,
so a host that was only cut off would have come back without a vote. Letting `host retire` take any name would make hosts of typos.

**The first fix was wrong.** It dropped the forgotten keeper, which may be only cut off. A stop then said `durable: true` while that keeper could vouch for an older copy.
A second reader, a model, saw that in the code, and a script then showed it. The keeper now keeps its vote, and only the wait ends.

**Cost.** One look-up for each host that a review names. The guest's stops are not durable until the keeper returns or the guest moves, and a repeat can say so of a stop that had been durable.

**Tests.** `a_repeated_stop_does_not_wait_for_a_dead_source_that_nobody_remembers`, its twin for neighbours, and
`no_stop_is_durable_until_a_forgotten_source_that_was_only_cut_off_has_heard_of_it`.
