# The leader's host was safe while the other members were cut apart

**Found by** the tester of the operator's tools, a model. Release 0.3.0 has it too.

**How it showed.** The path between etcd's two followers was cut. The leader's host was called safe, and its reboot stopped the ledger.

**Cause.** A member counted if it served a read. Reads go through the leader, so they say nothing of the paths between the others.

**Fix.** Each listing of the members also reads `etcd_network_active_peers` from each. Some member that is left must reach a majority.
A path counts as cut only if both ends say so: by our reading of etcd, a late failure of one request can leave one end's gauge at zero after the path has healed.

**Test.** `the_leader_cannot_be_spared_while_the_others_are_cut_apart`.

**Cost.** One more TLS connection to each member for each listing.

**Limit.** A silent cut took 6 to 14 s to show in three runs, so a verdict [also listens for itself](leaders-host-is-safe-just-after-a-cut.md). A one-way cut counts too, though etcd may serve through it. A member whose metrics cannot be read within a second counts as before.
