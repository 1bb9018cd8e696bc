# A guest that was deleted behind a partition is listed as living

**Found by** the tester of a record with VMs, a model.

**How it shows.** Of three hosts, cut two off together from the controller and the third. Delete a guest through its own host, one
of the two, which answers 200. A second later `GET /v1/guests` lists that guest as living, with no key of doubt. With only its own
host cut off from the controller, the list was right.

**Cause.** By inference from the replies: the list comes from the ledger alone, and has no doubt until the host counts as silent.
Two hosts acknowledge a deletion after 0.4 s (`LEDGER_PATIENCE` in `node/host/src/deletion.rs`), which is sooner.

**Fix.** A page asks the hosts that it names for their deletions. A guest whose host does not answer in 1.2 s, or has deleted it, is `unconfirmed`.
A host could instead refuse deletions until it counts as silent. But it cannot know when that is, since a controller that lags calls nobody silent.

**Cost.** A page takes a call to each of its hosts, 256 at a time, and 1.2 s while one of them has only just gone. In a large fleet that is a call for each guest, and
those of hosts that were not reached in that time are `unconfirmed`. A first fix spared that by asking nobody on a page with over 64 hosts, which left the bug there.

**Tests.** `a_guest_that_was_deleted_behind_a_partition_is_listed_only_with_a_doubt` and `a_page_of_many_hosts_lists_no_deleted_guest_without_a_doubt`.
