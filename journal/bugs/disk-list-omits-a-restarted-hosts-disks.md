# The list of disks omits those of a host whose daemon has just restarted

**Found by** the tester of a record with VMs, a model.

**How it showed.** Run a VM with a local disk, restart its host's daemon, and poll `GET /v1/disks` every 2 ms. One answer lacks the
disk, and names no host in `awaited`. In a record in which the daemon was frozen just then, the disks were missing for all 5 s of
that.

**Cause.** A daemon's first report can come before it has read its folder (`node/host/src/local_disks/space.rs`), and replaces
what the ledger knew. `list_disks` in `control/controller/src/guests/disks.rs` takes an unread folder for an empty one.

**Fix.** The list names a host with an unread folder in `awaited`.

**Test.** `a_local_folder_that_hangs_is_a_problem_and_lists_await_it`.

**Cost.** The list says that it is incomplete for as long as a folder is unread.
