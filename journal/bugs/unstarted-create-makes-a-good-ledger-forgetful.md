# A create that never started makes a good ledger seem to have forgotten guests

**Fixed** since hosts [carry each guest that has started](../carried-guests.md).

**Found by** the tester of the latest fixes, a model.

**How it shows.** Two hosts and the controller lose power while a create is on its way to one of them. That one returns, and the create is given up. The other is
retired, and shows `guests_unknown`. `host recover` recovers all its guests, and then fails. A refused create that ends during an excuse can do the same.

**Cause.** Hosts carry the create's name while any host is awaited, and the ledger keeps no trace of a create that it has given up. So the name looks like that of a
forgotten guest. Since the same check runs at an excuse, an excuse no longer prevents this.

**Weighed, and not built.** The ledger could keep a hash of the name and request, as for a deleted guest. But a disk that was copied during a create gives that up
too, although the guest may have started, or a repeat may have started it on the dead host. The hash would then hide a real loss, and so would dropping the check at an excuse.
A false alarm is the lesser harm.

**Test.** `a_create_that_was_given_up_is_not_taken_for_a_forgotten_guest`, in the simulator.
