# An unnoticed rollback aborted a move that had committed

**Found by** the handoff's model, and seen on real processes beside [the false loss](living-guest-lands-lost-after-etcd-goes-back.md).

**How it shows.** etcd goes back, unnoticed, to before a move's clearance. A host is silent or has restarted, so a controller calls the move
off, and aborts it as never cleared. When the hosts answer, `landed` is right, and a second migration records the arrival. The guest runs once.

**Cause.** Such a ledger cannot be told from one whose move was really never cleared.

**Fix.** A controller aborts alone only in [the term of etcd in which the move was recorded](lagging-controller-aborts-a-committed-move.md). In any other it takes the outcome from either host.

**Failed.** Trusting a controller that had watched the record from its start. A watch that lags outlasts a rollback.

**Weighed.** Never aborting without a host's word, which would delay every cancel.

**A lost pledge.** Such a ledger could also lose a pledge. With the pledger silent, the other host pledged the opposite, and the move read `aborted` after `committed`.
A later term now takes a pledge only from a destination at `open`, or if the controller met that term before any pledge was due. A restarted controller judges that by the wall clock.

The model also found [a lost abort](unnoticed-rollback-forgets-an-abort.md).

**Test.** `a_ledger_that_goes_back_unnoticed_does_not_abort_a_move_that_has_committed`, `a_ledger_that_goes_back_unnoticed_takes_no_pledge_against_one_that_it_has_lost` and
`an_election_before_the_deadline_does_not_delay_a_pledge`. Two hosts without marks are [a bug of their own](forgotten-move-reads-aborted.md).

**Cost.** The outcome waits for a host if etcd has had an election and both are silent in the copy, or one is silent in the switch-over and the election lasts past the deadline.
Later fixes narrowed [the first](election-leaves-an-uncleared-move-without-outcome.md) and [the second](election-at-the-deadline-bars-the-pledge.md).
