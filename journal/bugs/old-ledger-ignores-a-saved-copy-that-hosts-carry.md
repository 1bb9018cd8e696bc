# An old ledger disk ignored a saved copy that hosts carried

**Found by** the tester of moves and recoveries, a model.

**How it showed.** A host saved a guest and was switched off, and the ledger came back on a disk from before that move. It showed no last
copy, so a boot afresh or a retirement gave the copy up unwarned.

**Cause.** A [lost guest's entry](lost-ledger-forgets-a-lost-guest.md) counted only where the ledger had no record of the guest.

**Fix.** One that names a saved copy also replaces a record without one, of no later generation, while its keeper has not answered. The
guest must be lost there, or not yet seen running. If the entry is stale, its host's or its keeper's audit puts the record right.

**What stays.** A disk from the middle of that very move still has the attempt, which waits for the keeper.

**Test.** `last_copies::an_old_ledger_learns_of_a_saved_copy_while_its_keeper_is_off`, and the controller's `remembered`.

**Cost.** While a host is awaited, a controller fetches the entries of lost guests that have no saved copy.
