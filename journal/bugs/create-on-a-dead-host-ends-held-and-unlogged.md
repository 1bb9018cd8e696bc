# A create on a dead host ends held, in the wrong state, and unlogged

**Found by** the tester of clients' records, a model.

**How it showed.** The host lost power as the create was sent. After its fence the guest was restarted under a hold of doubt, without the
suspension that was asked for, and the log never said who had made it.

**Cause.** The record of a starting guest had neither the create's state nor its caller.

**Fix.** It has both until the guest has started. The loss logs `guest_created`, and a restart or `--afresh` that finds no stops uses that
state. The hold of doubt stays: a host that was told to start the guest may have done so, and have taken a pause for it.

**Test.** `a_guest_whose_host_dies_in_its_create_is_logged_and_comes_back_as_it_was_asked_for`.

**Left.** That no host has a copy proves nothing, since the ledger does not know which neighbours the dead host had, nor whether their disks are whole
(`a_guest_whose_host_died_in_its_create_comes_back_running`, which is expected to fail).
