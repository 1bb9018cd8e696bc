# An old ledger disk brought back a deleted guest

**Found by** the tester of histories, a model, on 0.3.0.

**How it showed.** A lost guest was deleted, and the controller restarted with an older disk. The guest was listed, and `host
recover` booted it.

**Cause.** A lost guest's deletion was in the ledger alone.

**Fix.** It leaves a [grave](../graves.md) in the signed record, and is acknowledged only when a host has that on disk.

**Test.** `afresh::an_old_ledger_brings_back_no_lost_guest_that_was_deleted_or_replaced`.

**Cost.** Deleting a lost guest, and `--afresh`, wait for a host's disk. If none takes the grave, the answer is
`unreachable`, though the ledger has the deletion.
