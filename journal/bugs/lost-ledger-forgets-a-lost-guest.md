# A lost ledger forgot a lost guest

**Found by** the helper who listed the known bugs, a model, by reading the code.

**How it showed.** A guest died with its host's power, and the ledger lost its disk. The guest was `not_found`, and could not be booted
afresh.

**Cause.** Hosts gave back only processes, saved copies and deletions.

**Fix.** A host notes its guests on its disk, and reports those that have died until the ledger has recorded that. From then on the guest's
record is an entry of the signed record, which also outlives a retirement.

Both can be stale. So neither counts against a record, a grave or a deletion, or once the ledger has trimmed that guest's
deletion. ([A living namesake](old-ledgers-namesake-hides-a-lost-guest.md) counted too, at first.) A guest that comes back this way is called lost only when every host has answered.

**What stays.** A guest that dies within a heartbeat of its arrival, together with the ledger, is forgotten. A host that has been off for
longer than deletions are remembered can give a lost ledger a guest that was deleted meanwhile, as an old ledger disk can.

**Test.** Four in `afresh`, from `a_lost_guest_outlives_the_ledger` on, and the controller's `remembered`.

**Cost.** One entry for each lost guest, and a write of a host's notes when its guests change.

**Test of what stays.** `a_guest_that_dies_on_a_host_of_0_3_outlives_the_ledger`, in the simulator, is expected to fail.
