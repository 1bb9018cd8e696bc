# A window was denied for a stopped VM's memory

The tester of patch nights, a model, found this. A host that empties in 2 s got no turn with 5 minutes left.

**Cause.** Forecasts counted all memory, since the ledger did not know which VMs are stopped.

**Fix.** A host lists its stopped VMs in its facts, and forecasts and plans leave their memory out. A move's deadline still counts it, since the VM may be started meanwhile.

**Test.** `a_forecast_leaves_out_a_stopped_vms_memory`.

**Cost.** Each power-off or start of a VM, and each move of a stopped one, costs its host an audit and a write. A host of an earlier release lists none.
