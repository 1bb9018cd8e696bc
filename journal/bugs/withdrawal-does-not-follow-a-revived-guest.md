# A host's withdrawal did not follow a guest that went on without it

**Found** by the tester of leads, a model. A pause through the source failed but took its hold. The source's process
died sealed, the guest went on at the destination, and it stayed paused there.

**Cause.** A host gave a withdrawal to a controller only if it had noted where the guest went. It does so only when it
sees the guest leave.

**Fix.** Every withdrawal that gets `not_here` goes to a controller, which finds the guest wherever it is: after a
revival, a recovery or lost notes.

**Test.** `a_hosts_withdrawal_follows_a_guest_that_went_on_without_its_source`, a script of the simulator.

**Cost.** For a guest that was deleted, the host asks a controller once a second for a day.
