# A guest's second loss was not listed

**Found by** the second tester of leads, on 0.3.0.

**How it showed.** A guest was lost when a rollout began, was recovered, and was lost again on a host of the rollout. That exited
with 0.

**Cause.** The order listed the guests that were lost before it, and excused those ids for as long as it ran.

**Fix.** The order also has their generations. A recovery raises the generation, so only the earlier loss is excused.

**Test.** `only_the_loss_that_came_before_the_drain_is_not_its_own`, in the controller.

**Cost.** A new field in a drain's record. An earlier loss counts 56 bytes toward the order's limit, where it counted 40.
