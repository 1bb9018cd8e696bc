# A host says that another host's snapshot does not exist

**Found by** the tester of clients, a model.

**How it shows.** Take a snapshot on h1, and move the guest to h2. `GET` and `DELETE /v1/snapshots/ID` at h2 get `not_found`,
which means that nothing has that id. The file is still on h1, so the answer should be `not_here`.

**Cause.** `SnapshotStore::gone` in `node/host/src/snapshots.rs` does not look at the host in the id.

**Fix.** A host's own API answers `not_here` for another host's id.

**Test.** `a_host_does_not_call_another_hosts_snapshot_gone` in `testing/system/cluster/snapshots.rs`.

**Cost.** A client that relied on `not_found` there now gets `not_here`.
