# A runner dropped a host that had been handed to it

**Found by** the second tester of patch nights, a model, by reading.

**How it showed.** The answer to `begin` was lost, and the host was unsafe for a moment. The repeat got `not_ready`, so the runner let the host go. It stayed `patching` until its timeout failed it.

**Cause.** `not_ready` also means that the host was never handed out.

**Fix.** This refusal is retryable, and the runner repeats it until the host is safe or its turn is over.

**Test.** `a_runner_that_repeats_its_begin_is_told_to_wait_while_its_host_is_unsafe`.

**Cost.** None known.
