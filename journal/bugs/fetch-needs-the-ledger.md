# A controller fetched no snapshot while the ledger was away

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With two of three members of etcd down, snapshots were taken and deleted, and every fetch failed.

**Cause.** The host's address came from a call that waits for the ledger.

**Fix.** It comes from the controller's view.

**Test.** `cluster::backup_faults::a_controller_serves_a_file_while_etcd_has_no_majority`.
