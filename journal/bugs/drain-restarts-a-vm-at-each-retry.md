# A drain restarted a VM at each retry

With `if_stuck: restart`, a move that failed after the shutdown was tried again in the same way, for as long as the drain ran.

**Fix.** A drain shuts a VM down once. An attempt whose destination refused it does not count, since the source never heard of that.
Controllers learn it from the ledger's aborts, so a new one forgets once that record is trimmed.

**Test.** `a_drain_restarts_a_vm_once_although_that_move_fails`. It first failed for another reason: in 15 aborts the drain never came to its last resort.
The VM could not be stopped within its blackout limit, and the reason did not name the limit. It now does.
