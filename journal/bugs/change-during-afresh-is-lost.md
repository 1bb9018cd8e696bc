# A lost guest was changed or deleted while it was booted afresh

**Found by** the tester who checks the record of requests, a model.

**How it showed.** A pin by its id was acknowledged, and the successor was not pinned. A deletion was acknowledged, and the guest was booted all the same.

**Cause.** The successor's rules are copied before its claim, and neither call looked at the lost guest's `successor`.

**Fix.** Both get a retryable `unreachable` while the successor is starting. The claim fails if the rules have changed since they were copied.

**Test.** `a_lost_guest_is_not_deleted_while_it_is_booted_afresh` and the test after it, in the simulator.

**Cost.** If the successor's host falls silent, both calls wait until it is back or retired, as in any recovery.
