# A controller panicked when its ledger was emptied just after it recorded a move

**Found by** the simulator: seed 40020702 on 435533f.

**How it showed.** The ledger acknowledged a move, and came back empty unnoticed before the reply was handled. The controller panicked.

**Cause.** The launch looked up the move's hosts in a view that no longer had them.

**Fix.** Such a move is not launched, as one whose host has no address is not.

**Test.** That seed failed before the fix. `a_move_is_not_launched_on_a_ledger_that_has_since_lost_its_hosts` checks only the lookup.

**Cost.** None.
