# A retired keeper left its guest "being recovered"

**Found by** the tester that checks a record of requests, a model.

**How it showed.** A host saves a guest for its pledge, dies before the recovery, and is retired. For over a minute, calls got `unreachable` in place of `lost`, though no recovery ran.

**Cause.** The recovery checked for the retirement, and the answer to callers did not.

**Fix.** Both do.

**Test.** `a_saved_guest_is_lost_once_the_host_that_saved_it_is_retired`.
