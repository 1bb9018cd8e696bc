# After a lost ledger, a fast clock lets a migration act again

**Found by** the tester of clients, a model.

**How it shows.** Run `migrate web --to h2 --request-id A`, and move the guest back. Restart the controller with an empty
data folder and a wall clock that is 13 hours ahead, as with libfaketime. Repeat A, and the guest moves again. With a true
clock it gets `too_old`, and with the ledger kept it gets the first move.

**Cause.** `check_not_ordered` in `control/state/src/attempts/orders.rs` ignores a carried id that the wall clock calls older
than 12 hours.

**Fix.** An id also counts for 12 hours on the monotonic clock, from when the controller saw it written or brought back. A controller that starts after that goes by the receipt that
also keeps [the digests of older requests](fast-clock-ends-the-digests-of-requests.md).

**Test.** `a_fast_clock_does_not_let_a_migration_act_again_after_a_lost_ledger`.

**Cost.** An id can get `too_old` for longer, where the wall clock alone would have let it go.
