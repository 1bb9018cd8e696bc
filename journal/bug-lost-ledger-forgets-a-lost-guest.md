# A lost ledger forgets a lost guest (open)

**Found by** the helper who listed the known bugs, a model, by reading 0.3.0.

**How it shows.** A guest dies with its host's power, and the ledger loses its disk. The guest is `not_found`, and cannot be booted
afresh. A living stand-in keeps its life, but loses the workload that it would be booted with.

**Cause.** Hosts give back only processes, saved copies and deletions.

**Not built.** A host could keep each guest's definition on its disk. But an old disk would then bring back guests that have moved on and been deleted, so
this needs [lasting deletions](bug-deleted-guest-is-lost-after-two-disks.md) first.

**Test.** `afresh::a_lost_guest_outlives_the_ledger`, which is expected to fail.
