# One invitation admits any number of machines

**Found by** the tester of clients, a model.

**How it shows.** Join a host, start it and give it a guest. Within the hour, run `join` with the same invitation in three
other folders. Each gets a certificate as that host, for a key of its own. `docs/cli.md` says that one host can join with it;
only the route's description in `openapi.json` says otherwise.

**Cause.** `join` in `wire/server/src/joining.rs` spends only an invitation for a retired name.

**Fix.** In part. A receipt in the ledger binds the invitation to its first key. **Open:** a lost ledger forgets that, and so
does the trimming of receipts, which an invitation with a long ttl outlasts. A mark among the revocations would last, but
every host would carry one for every join.

**Test.** `an_invitation_serves_one_key_as_often_as_that_asks` in `testing/system/setup/invitations.rs`.
`an_invitation_stays_used_after_a_lost_ledger` is expected to fail.

**Cost.** A `join` that fails after it got its certificate needs a new invitation.
