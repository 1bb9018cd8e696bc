# Repeated stalls restarted a guest

A reviewer of the fixes, a model, found this by reading. Three overruns towards two hosts, or three aborts for distance, allowed a restart.

**Cause.** Repetition was taken for proof against the guest. But a source that stalls overruns towards every destination.

**Fix.** Only the guest's own writes allow a restart.

**Test.** `no_number_of_stalls_or_of_far_destinations_brings_a_restart`. Three tests had staged a restart by an impossible limit, and now use a guest that outwrites its link.

**Cost.** A limit that no final pause can meet blocks the drain until it is raised.
