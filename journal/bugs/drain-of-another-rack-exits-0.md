# A drain of one rack answered for another

**Found by** the tester of clients, on 0.3.0.

**How it showed.** A loop over racks used one request id. The second `drain --label` exited with 0 on the first rack's drain.

**Cause.** A repeat was not compared by its labels, since the hosts that have them change.

**Fix.** The order keeps a hash of the request's names and labels, and a repeat must have the same. An order of 0.3.0 has none,
and must list each host that has the labels now. A rollout's repeat must also have the same `max_hosts_at_once`.

**Test.** `a_request_id_that_has_drained_one_rack_is_refused_for_another`, on real processes.

**Cost.** A new field in a drain's record. A repeat that names only some of the first request's hosts is now refused.
