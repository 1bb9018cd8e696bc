# A silent host ended a rollout whose VM had not come back

**Found by** a tester, which is a model. The rollout was blocked by the VM. A few seconds without its daemon made it `done`.

**Cause.** `ending_stays` left out hosts that were not up.

**Fix.** It leaves out only retired hosts, and guests that were off before. Silence is a blocker.

**Test.** `a_silent_host_ends_no_rollout_that_owes_its_guest_a_start`.

**Cost.** A host that dies at that moment holds the rollout until it is back or retired.
