# A controller took a token whose revocation it had stored

**Found by.** The simulator, once its judge of tokens was made stricter: seed 14023383 of cdb0fc4.

**How it showed.** After a lost ledger whose writes failed, the token worked for 80 ms.

**Cause.** The controller gave its revocations back to the ledger, and judged tokens by the ledger alone.

**Fix.** Its own list only grows, and it judges by that.

**Test.** `a_revocation_is_remembered_while_the_ledger_lacks_it` in the controller.
