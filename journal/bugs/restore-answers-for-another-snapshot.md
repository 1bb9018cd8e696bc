# A restore answered for another snapshot

**Found by** the tester of the operator's tools, a model, on 0.3.0.

**How it showed.** A second restore, of another snapshot under the same request id and name, said "created" of the first
one's guest.

**Cause.** A repeat was matched by name and size.

**Fix.** The record keeps a hash of the snapshot, state, workload and rules that were asked for, and a repeat must match it.

**Test.** `backups::a_repeated_restore_finds_its_guest_without_the_snapshot_or_its_host`.

**Cost.** A record that was rebuilt from a host has no hash, and is matched as before.
