# A dead source keeps its destination from draining (open)

**Found by** the tester of this round's fixes, a model. Release 0.3.0 drops the pages in 5 s.

**How it showed.** The source lost power, or only its daemon, after the last pages and before it sent the state. The
move was aborted. The healthy destination kept the copy for as long as the source was away, and its drain was blocked
with a false reason: "its process does not answer".

**Cause.** A filled copy waits while its source may still send the state, since its pages may be all that is left of the
guest's memory. A silent source never says that it will not.

**Why it is open.** It was found too late to change the handoff's rules, which change only with the model. Untried: write
the pages to a file when the host is drained, and name the silent source in the blocker.

**Test.** `the_destination_of_a_source_that_lost_power_before_it_sent_the_state_can_be_drained`, a marked script of the simulator.
