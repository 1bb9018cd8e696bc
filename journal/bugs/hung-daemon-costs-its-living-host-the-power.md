# A hung daemon cost its living host the power

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** A host whose daemon was stopped was spared at first. Minutes later it was cut, and its guests died.

**Cause.** Nobody accepted the connections to it. Once the listen queue was full, its kernel dropped knocks, and only the latest knock counted.

**Fix.** A host is knocked at as soon as it is silent, and one answer spares it until it is back. A knock also tries port 0, where nothing listens, for a queue that was full from the start.

**Cost.** A machine that hangs some time after its daemon waits for an operator.

**Test.** `a_machine_that_has_answered_since_it_fell_silent_is_not_cut_once_it_stops`, in the simulator. `a_machine_with_a_full_listen_queue_answers_at_the_closed_port`, in the transport.
