# A retirement left out a fresh snapshot

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** Two snapshots were acknowledged, and the host lost power 0.2 s later. `host retire` named one.

**Cause.** The ledger learned of snapshots from heartbeats, at most twice a second.

**Fix.** A host adds a file to its summary before it acknowledges it. A controller records that summary before it answers,
and an older inventory does not overwrite it.

**Test.** `backup_faults::a_retirement_names_a_snapshot_of_the_hosts_last_moment`.

**Cost.** A snapshot through a controller takes one more call and one write, for which it waits 0.5 s at most. One that is
taken through the host's own API is still reported by the next heartbeat.
