# A window is denied for a stopped VM's memory

The tester of patch nights, a model, found this. A host that empties in 2 s got no turn with 5 minutes left.

**Cause.** Forecasts count all memory, since the ledger does not know which VMs are stopped.

**Open.** No fix was tried. Hosts would have to report that.

**Test.** `a_forecast_leaves_out_a_stopped_vms_memory` is expected to fail.
