# A keeper was safe while its dead guest's host was silent

**Found by** a tester of the core, a model, after [keepers were first blocked](keeper-of-a-last-copy-is-reinstalled-in-silence.md).

**How it showed.** A host had saved a guest's last copy, and was called safe. The ledger still had the guest living on a silent host.

**Cause.** Only the copies of guests that were recorded as lost counted.

**Fix.** A copy counts unless the ledger knows that its guest has been deleted, or has gone on since.

**Test.** The controller's `a_saved_copy_blocks_its_host_before_the_ledger_knows_that_its_guest_is_lost`.

**Cost.** If such a guest does run, its keeper waits until the guest moves or the snapshot is deleted. The blocker says so.
