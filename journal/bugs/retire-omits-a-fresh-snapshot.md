# A retirement left out a fresh snapshot

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** Two snapshots were acknowledged, and the host lost power 0.2 s later. `host retire` named one.

**Cause.** The ledger learned of snapshots from heartbeats, at most twice a second.

**Fix.** A host adds a file to its summary before it acknowledges it. A controller records that summary before it answers,
and an older inventory does not overwrite it. For a client of its own API, the host asks a controller to do that.

**Test.** `backup_faults::a_retirement_names_a_snapshot_of_the_hosts_last_moment`, and `..._that_the_hosts_own_api_has_just_taken`.

**Cost.** A snapshot takes one or two more calls and one write, for which it waits 0.5 s at most: backups must work
without the ledger, which then cannot know of them. A controller of 0.3.0 refuses the new call, and learns from the next heartbeat.
