# `second_copy` stayed after the process had ended

**Found by** the tester of recoveries, a model, before 0.4.0 was released.

**How it showed.** After `guest delete ID`, the host ran nothing, yet took no guests until its daemon restarted.

**Cause.** Only an audit ends a dispute, and nothing asked for one once the host agreed with the ledger.

**Fix.** A heartbeat that agrees with the ledger asks for an audit while its host has a dispute.

**Test.** `scripts::recoveries::a_host_has_no_problem_once_its_copy_of_a_deleted_guest_has_ended`.

**Cost.** None.
