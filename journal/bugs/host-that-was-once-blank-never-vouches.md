# A host that was once blank never vouched

**Found by** the tester of tools, a model. A site was rebuilt with new hosts. Much later the controller restarted while one of them was down, and refused every token although another was up.

**Cause.** [The mark of a blank host](new-host-vouches-for-a-revoked-token.md) ended only when the host was filed anew, and nothing asked for that.

**Fix.** Its first heartbeat after the ledger has had an answer does.

**Test.** `a_host_that_was_blank_vouches_once_the_ledger_has_had_an_answer` in `testing/system/setup/left_out.rs`.

**Cost.** One more audit of each such host. The test was seen to fail first.
