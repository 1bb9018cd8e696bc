# A clone with a local base blocked its drain for good

**Found by** a tester of patch nights, a model, on the real program. Its script was lost, so the case was staged again from its name.

**How it showed.** The host of a stopped clone on shared storage rebooted during its drain. The clone could start only beside its base, the cordon kept it out, and the base kept the host from being safe.

**Cause.** Local disks and pins make a host a lost guest's [only place](../homes-of-lost-guests.md), where it passes a cordon. A local base did not, neither for the controller nor for the host.

**Fix.** It does for both. A twin: the host refused a pinned guest that was booted afresh under such a cordon.

**Test.** `a_stopped_clone_returns_to_its_local_base_on_a_host_that_is_being_drained` and `a_clone_that_ran_can_be_booted_afresh_on_its_local_base_on_a_host_that_is_being_drained`.

**Cost.** None known. A host of 0.5.0 still refuses, until it is uncordoned.
