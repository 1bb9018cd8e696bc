# An unnoticed rollback aborted a move that had committed

**Found by** the handoff's model, and seen on real processes beside [the false loss](bug-living-guest-lands-lost-after-etcd-goes-back.md).

**How it shows.** etcd goes back, unnoticed, to before a move's clearance. A host is silent or has restarted, so a controller calls the move
off, and aborts it as never cleared. When the hosts answer, `landed` is right, and a second migration records the arrival. The guest runs once.

**Cause.** Such a ledger cannot be told from one whose move was really never cleared.

**Fix.** A controller can tell, in one direction: a ledger that goes back ends every watch. So only one that has watched a record from its start aborts it alone.
One that has loaded it calls it off, and takes the outcome from either host.

**Weighed.** Never aborting without a host's word, which would delay every cancel.

**Still open.** Such a ledger can lose a pledge. If the pledger is then silent, the other host pledges the opposite, and the move reads `aborted` after `committed`. Taking no pledge for a
loaded record would end that, but a restarted controller and one silent host would then miss the deadline on etcd too. The model also found a lost abort that no host had heard of, after which the move goes on and commits.

**Test.** `a_ledger_that_goes_back_unnoticed_does_not_abort_a_move_that_has_committed`. The model excuses only those two, and two hosts without marks.
`a_ledger_that_goes_back_unnoticed_takes_no_pledge_against_one_that_it_has_lost` is expected to fail.

**Cost.** If both hosts fall silent in a copy, and every controller has restarted or read the ledger anew since it began, the outcome waits for one of them.
