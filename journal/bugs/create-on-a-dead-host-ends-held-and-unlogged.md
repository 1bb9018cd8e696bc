# A create on a dead host ends held, in the wrong state, and unlogged

**Found by** the tester of clients' records, a model.

**How it showed.** The host lost power as the create was sent. After its fence the guest was restarted under a hold of doubt, without the
suspension that was asked for, and the log never said who had made it.

**Cause.** The record of a starting guest had neither the create's state nor its caller.

**Fix.** It has both until the guest has started. The loss logs `guest_created`, and a restart or `--afresh` that finds no stops uses that
state.

A host that was told to start the guest may have done so, and have taken a pause for it. But a durable stop is on a second host. So the guest is not held if every other
host has no copy, and its daemon has run since before the create. The record notes the ledger's revision for that.

**Tests.** `a_guest_whose_host_dies_in_its_create_is_logged_and_comes_back_as_it_was_asked_for`, `a_guest_whose_host_died_in_its_create_comes_back_running`
and `a_guest_whose_host_died_in_its_create_is_held_if_a_host_may_have_lost_its_stops`.

**Cost.** Such a recovery makes two calls to every host, since the ledger does not know which neighbours the dead one had. The guest is still held if any is away,
retired or new, or has restarted, or if it was being booted afresh.
