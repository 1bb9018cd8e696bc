# A stopped VM stayed lost while any host was down

The tester of patch nights, a model, found this. Its return waited for a host that had never had it.

**Cause.** The roll call, which rules such hosts out, ran only with switches or guests that restart.

**Fix.** It also runs if there is any VM.

**Test.** `a_stopped_vm_returns_while_an_unrelated_host_is_off`.

**Cost.** A cluster with any VM now makes that roll call. Not timed.
