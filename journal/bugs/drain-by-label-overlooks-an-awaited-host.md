# A drain by label overlooked an awaited host

**Found by** the tester of clients, on 0.3.0.

**How it showed.** After a lost ledger, `drain --label rack=r1` left out a host of that rack whose daemon was down, and exited
with 0 while a guest ran there.

**Cause.** A host's own labels come from its daemon, and the ledger asked for all answers only if no host matched.

**Fix.** A selection by label, for a drain or a rollout, is refused while an awaited host has no record. Likewise a member of
etcd counts as down if it may be on an awaited host whose cordons nobody has given back. `--avoid` needs no change: it is matched
at each plan, and a host without a record takes no guests.

**Test.** `no_hosts_are_chosen_by_label_while_one_whose_labels_are_unknown_is_awaited`, on real processes.

**Cost.** After a lost ledger, labels select nothing until each dead host is excused or retired. Names still work.
