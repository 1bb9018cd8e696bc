# A move that was called off hid a rollout's loss

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** A rollout moved a guest, somebody began and cancelled another move of it, and its host lost power. The rollout
exited with 0 and named no loss. So it did once `keep_finished` had trimmed the move.

**Cause.** A loss belonged to a drain only through the guest's last attempt.

**Fix.** The guest's record lists the running drains that have moved it, or whose host it has left. That outlasts later moves and
trimming, and the loss wakes those drains at once. For a record that was rebuilt from the hosts, all of the guest's attempts
count, and not only the last.

**Test.** `tests/losses.rs` of the controller: `a_guest_that_the_drain_has_placed_is_named_after_…`, twice.

**Cost.** A new field in a guest's record, about 45 bytes after a drain's move. A controller of 0.3.0 drops it when it rewrites
the record, and so does a lost ledger.
