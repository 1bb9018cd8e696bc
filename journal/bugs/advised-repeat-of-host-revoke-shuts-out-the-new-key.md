# The advised repeat of `host revoke` shut out the new key

**Found by** the tester of membership and trust, a model. The fix that made a revocation wait for every host caused it.

**How it showed.** While another host was off, `host revoke` failed with "Repeat this when they are up". The host got its new key
meanwhile, and the repeat revoked that.

**Cause.** The command revokes whichever certificates the host has when it is run.

**Fix.** The refusal names the command that finishes this very revocation, `token revoke ID`, and says what another `host revoke`
would do. A plain `host revoke` still takes the current key, since that may have been stolen too, and only the operator knows.

**Test.** `the_advice_of_an_unfinished_revocation_spares_the_new_key`.

**Cost.** None. Over HTTP a repeat names its generation, and was always safe.
