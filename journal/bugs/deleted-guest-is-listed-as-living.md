# A guest that was deleted behind a partition is listed as living

**Found by** the tester of a record with VMs, a model.

**How it shows.** Of three hosts, cut two off together from the controller and the third. Delete a guest through its own host, one
of the two, which answers 200. A second later `GET /v1/guests` lists that guest as living, with no key of doubt. With only its own
host cut off from the controller, the list was right.

**Cause.** By inference from the replies: the list comes from the ledger alone, and has no doubt until the host counts as silent.
Two hosts acknowledge a deletion after 0.4 s (`LEDGER_PATIENCE` in `node/host/src/deletion.rs`), which is sooner.

**Open.** The list gets its doubt within seconds, when the host falls silent. To close that gap, either each list must ask every host, or a host must refuse
a deletion until it has been unheard for that long. Neither was tried.

**Test.** `a_guest_that_was_deleted_behind_a_partition_is_listed_only_with_a_doubt`, which is expected to fail.
