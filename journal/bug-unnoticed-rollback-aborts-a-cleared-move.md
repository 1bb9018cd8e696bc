# An unnoticed rollback can abort a move that has committed (open)

**Found by** the handoff's model, and seen on real processes beside [the false loss](bug-living-guest-lands-lost-after-etcd-goes-back.md).

**How it shows.** etcd goes back, unnoticed, to before a move's clearance. A host is silent or has restarted, so a controller calls the move
off, and aborts it as never cleared. When the hosts answer, `landed` is right, and a second migration records the arrival. The guest runs once.

**Cause.** Such a ledger cannot be told from one whose move was really never cleared.

**Why it is open.** The only cure is never to abort without a host's word. With both hosts silent in a plain copy, the outcome would then miss its
deadline, and their room and the guest would stay tied up. Asking them first would mend the case in which one answers, and delay every cancel. Neither was built.

**Test.** `a_ledger_that_goes_back_unnoticed_does_not_abort_a_move_that_has_committed`, a marked script of the simulator.
