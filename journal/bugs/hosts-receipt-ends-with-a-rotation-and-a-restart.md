# A host's receipt ended with a rotation and a restart

**Found by** the tester of the fixes to keys, a model.

**How it showed.** [The manual](../../docs/api.md) says that with its receipt an ended token can withdraw its try at any later time.
If a host took the pause, then after `keys finish` and a restart of its daemon the withdrawal got `unauthorized`, and the hold stayed.

**Cause.** A host sealed receipts with a hash of the certificate's key that it had at its start. A rotation or a renewal replaces that key.

**Fix.** It stores the first such hash as `receipts.key`, and goes on with that. A certificate from after `host revoke` begins a new one, since a thief of the folder could make receipts.

**Weighed.** In the runtime folder the secret would be on no disk, but a hold outlasts a reboot. The data folder may hang at a start.

**Test.** `a_hosts_receipt_outlives_a_rotation_and_a_restart` and `a_hosts_receipt_ends_with_the_hosts_revocation` in `testing/system/setup/outliving.rs`.

**Cost.** One more file in a host's identity folder. A rotation no longer stops a thief of that folder from withdrawing pauses there by their ids; `host revoke` and a new key do.
The first test was seen to fail first. The second guards the fix, and passed before it too.
