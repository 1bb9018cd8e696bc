# A snapshot on a bad sector could not be deleted

**Found by** the tester of this round's fixes, a model. Release 0.3.0 does not have it.

**How it showed.** Reads of a snapshot's header gave `EIO`. Deleting it gave `unreachable` for ever, even to an
administrator. If it was a last copy, its lost guest could be neither recovered nor booted afresh.

**Cause.** To protect last copies, a deletion reads the header first. It went on after damage, but not after a read error.

**Fix.** An administrator's deletion goes on after `unreachable` too. Any other token still gets the error.

**Test.** `only_an_administrator_can_delete_a_snapshot_that_cannot_be_read` in `engine/http/tests/server/tokens.rs`.

**Cost.** An administrator's deletion tries a silent host twice before it fails.
