# A host that is heard can be retired before that is noted

**Open. Found by** the tester of the latest fixes, a model. 0.3.0 has it too.

**How it shows.** A firewall drops calls to a host, whose heartbeats reach one controller. Another controller retires it, if the operator has not made sure that its machine is off.
Its running guests are then listed as lost.

**Cause.** The controller that hears it notes that in the host's record, which bars a retirement. But the note takes about 4 s, and `retire` waits for 2. After a lost ledger there is
no record to put it in. A controller of 0.3.0 neither writes nor heeds it.

**Not built.** `retire` could ask every live controller whether it hears the host. That needs a new call.

**Tests.** `no_controller_retires_a_host_that_has_just_returned_behind_a_firewall` and `no_controller_retires_a_host_behind_a_firewall_after_a_lost_ledger`, in the simulator, are expected to fail.
