# Open: a host that is being patched gets a guest once every disk is lost

**Found by** the simulator of release 0.5.0, with `replay 91021759 --rollout`.

**How it shows.** A host is handed out. While the controller is frozen, the ledger and all four hosts lose their disks. A guest is then created on that host.

**Why it stays.** No record of the rollout is left. Each byte that a node can read is as in a cluster that [never had one](../limit-lost-records.md), where that create must work.
Only the runner knows, and it does not call while it patches. Hosts that began cordoned after each such loss would close the gap, but a new cluster looks the same.

**Test.** `a_host_that_is_being_patched_stays_empty_although_every_disk_is_lost` has the seed's order of events, and is expected to fail. `any_one_disk_keeps_guests_from_a_host_that_is_being_patched` passes.
