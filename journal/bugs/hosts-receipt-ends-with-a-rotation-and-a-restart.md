# A host's receipt ends with a rotation and a restart

**Open. Found by** the tester of the fixes to keys, a model.

**How it shows.** [The manual](../../docs/api.md) says that with its receipt an ended token can withdraw its try at any later time.
If a host took the pause, then after `keys finish` and a restart of its daemon the withdrawal gets `unauthorized`, and the hold stays.

**Cause.** A host seals receipts with the certificate's key that it had at its start, and a rotation replaces that key. So does a renewal, which no test shows.
Controllers use the cluster's first signing key, which stays.

**Way around.** Resume with a good token.

**Fix.** None has been tried.

**Test.** `so_does_a_hosts` in `testing/system/setup/outliving.rs` is marked. The test before it shows that a controller's receipt lasts.
