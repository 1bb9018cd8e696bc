# `host fence` failed although it had cut the power

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** A host whose heartbeats arrived, and which took no calls, was fenced. The command blamed the switch, which had worked.

**Cause.** The note that the host was heard voided each "off".

**Fix.** An operator's cut removes that note when it marks the host as silent.

**Test.** `a_host_that_is_heard_and_takes_no_call_can_be_fenced`, in the simulator.

**Cost.** None known. No field or refusal is new.
