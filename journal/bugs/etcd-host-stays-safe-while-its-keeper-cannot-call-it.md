# A host with an etcd member stayed safe while its controller could not call it

**Found by** the tester of the operator's tools, a model. 0.3.0 has it too.

**How it showed.** A host with a member is safe to reboot. A firewall drops the calls of the controller that gets its heartbeats, and then another member dies.
20 s later a second controller still called the host safe and handed it out, and its reboot stopped the ledger.

**Cause.** The majority was judged again only in an audit that the host answered. Its heartbeats kept it from being silent.

**Fix.** After a call that a heard host does not answer, its controller judges the majority without it. That can only end `safe_to_reboot`. It takes an answered
audit to give it back.

**Weighed, and not built.** Listing the members in each answer that says safe. A listing waits for dead members, so answers would run out of their second.

**Cost.** In this state a failed member is noticed up to 2.5 s later than usual, since each call must time out first.

**Test.** `a_host_that_its_controller_cannot_call_stops_being_safe_when_another_member_fails`, in the simulator.
