# A left-out controller brought the dropped tokens back

**Found** by a tester of keys, a model. A host had learned that it was left out, and then reached a controller that was left out too.

**Cause.** Any finished handshake with a controller ended the host's doubt. Also, only the host's own API looked at that doubt, so a controller without a
ledger could have the host judge a dropped token as good.

**Fix.** [Only the ledger's word ends it](../doubting-keys.md), and both ways in share one check.

**Test.** `a_controller_that_was_left_out_too_brings_no_dropped_token_back` in `testing/system/setup/left_out.rs`.

**Cost.** A host that restarts in an open rotation needs the ledger, and not just a controller, before it takes old tokens.
