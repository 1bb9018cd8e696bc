# `host revoke` missed a join that raced with it

**Found by** the tester of leads.

**How it showed.** Both exited 0, and the joiner's key was good.

**Cause.** The CLI read generation N. The join revoked N and took N + 1. Revoking N again was no error.

**Fix.** The join's transaction notes that it has spent N. A revocation that finds N spent revokes the next, and so does its
repeat, which therefore changes nothing.

**Test.** `a_revocation_that_a_join_has_overtaken_shuts_out_the_joiner`.

**Cost.** The ledger keeps the last 256 spent ids. A join through a controller of 0.3.0 notes none.
