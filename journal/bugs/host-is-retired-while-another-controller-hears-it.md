# A host was retired while another controller heard it

**Found by** the tester of the operator's tools, a model. 0.3.0 has it too.

**How it showed.** A silent host's daemon returns behind a firewall that drops calls to it. The controller that got its heartbeats refused to retire it. The other
retired it, and its running guest was `lost`.

**Cause.** `retire` counted on a controller that hears the host to have undone `silent`, which takes an answered audit.

**Fix.** After two unanswered audits, that controller notes the problem `unreachable` in the silent host's record, and becomes its keeper. No controller retires a
host with that note. The keeper, or its heir, takes the note back when three heartbeats are missed.

**Weighed, and not built.** Calling the host up without an audit would trust a record of an earlier boot. Rewriting the record with each heartbeat would load the ledger.

**Cost.** Such a host that then dies can be retired about 5 s later. For about 4 s after its return it can still be retired elsewhere, and at any time by a controller of 0.3.0.

**Test.** `no_controller_retires_a_silent_host_that_another_hears_but_cannot_call`, in the simulator.
