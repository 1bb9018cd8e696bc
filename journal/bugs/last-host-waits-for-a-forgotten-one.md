# A host waited for ever for one that the cluster had forgotten

**Found by** the simulator on 0.5.1, with `replay 73000411 --rollout` and `replay 73011589`. The product was wrong.

**How it showed.** A repeated stop, or the renewal of a hold that had lapsed, got `unreachable` for ever: "too few hosts".

**Cause.** No stop is durable while a former keeper of its guest's stops may vouch for an older copy, such as the source of its last move.
That wait ended when the keeper answered, or was retired. Here the keeper died, and the ledger and the last host lost their disks.
The host still knew the name, from the guest. The ledger did not, so `host retire` got `not_found`.

**Fix.** A ledger that has all its answers tells the host which of the names it has never heard of, and the host stops waiting for those.
Recoveries already act as if such a host did not exist. The stop is then answered, with `durable: false` if no other host is left.

**Not done.** Calling them retired would have needed no change on hosts. But that mark stays until the other's daemon restarts,
so a host that was only cut off would have come back without a vote. Letting `host retire` take any name would make hosts of typos.

**Left, by reading.** The forgotten keeper may be only cut off. A stop can then say `durable: true` while that keeper has an older copy. If it returns while the guest's host is dead
and the new keepers are silent, a recovery could undo the stop. That takes a ledger and carriers that have all lost the keeper's name, and was not staged.
The likely cure is to end only the wait, and answer `durable: false`.

**Cost.** One look-up for each host that a review names.

**Tests.** `a_repeated_stop_does_not_wait_for_a_dead_source_that_nobody_remembers`, and its twin for neighbours.
