# Open: after 10,000 revocations, no more can be made

**Known** from [the design of tokens](tokens.md).

**How it shows.** The next revocation gets `no_capacity`, even if all the earlier tokens have long expired. The error says to replace the token key.

**Cause.** The list only grows, so that its copies merge in any order, and it must fit one transaction.

No fix was tried.

**Test.** `a_token_is_revoked_after_10_000_others_that_have_long_expired`, in the controller, is expected to fail.
