# A revoked token withdrew another's hold

**Found by** the tester of the HTTP API, a model, in the rule that lets a revoked token withdraw its own pause.

**How it showed.** An administrator's token repeated a job's pause under the job's request id, and was revoked. Its withdrawal of "its" pause then ended the job's hold.

**Cause.** The token kept its scope for that one call, and so overrode the hold's owner.

**Fix.** A token that is let in only to withdraw has at most the scope `holds`.

**Test.** `a_revoked_administrator_cannot_withdraw_a_pause_that_it_has_only_repeated`.
