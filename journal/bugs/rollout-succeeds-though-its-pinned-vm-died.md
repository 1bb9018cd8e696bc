# A rollout succeeded although its pinned VM had died

**Found by** a tester, which is a model. A patched host crashed while later ones were patched. `lost` was empty.

**Cause.** A rollout stopped watching a host that was done, and followed only the guests that it had moved.

**Fix.** It answers for every guest on its hosts until it ends.

**Test.** `a_guest_that_dies_on_a_patched_host_is_lost_to_the_rollout`.

**Cost.** A guest that dies there for any other reason makes the exit code 1 too.
