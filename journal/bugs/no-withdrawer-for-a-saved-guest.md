# No process went on with a withdrawal that was refused at once

**Found by** the tester of the clients, a model.

**How it showed.** A pause lost its answer, and its guest was saved in a switch-over. The first withdrawal got `lost`, and the CLI left no process. The recovered guest had that hold for ever.

**Cause.** The CLI handed over only the withdrawals that were still under way.

**Fix.** `Client::owed` also has the latest 4,096 that were refused.

**Test.** `the_withdrawer_waits_for_a_lost_guest_that_is_recovered_with_its_hold` now takes its task from a client that was refused.
