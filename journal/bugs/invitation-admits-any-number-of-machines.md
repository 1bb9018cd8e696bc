# One invitation admits any number of machines

**Found by** the tester of clients, a model.

**How it shows.** Join a host, start it and give it a guest. Within the hour, run `join` with the same invitation in three
other folders. Each gets a certificate as that host, for a key of its own. `docs/cli.md` says that one host can join with it;
only the route's description in `openapi.json` says otherwise.

**Cause.** `join` in `wire/server/src/joining.rs` spends only an invitation for a retired name.

**Fix.** Each host's name has a record of the invitations that were used under it, and by which key. Six hosts carry it, and it is never trimmed.
Past 32 uses, a floor stands for the earliest. A join waits until a restarted ledger has heard the living hosts.

A first fix used a receipt, which a lost ledger forgot, and which was trimmed after 12 hours. A mark among the revocations would have made every host
carry one for every join.

**Tests.** `an_invitation_serves_one_key_as_often_as_that_asks` and `an_invitation_stays_used_after_a_lost_ledger` in
`testing/system/setup/invitations.rs`, and `an_invitation_stays_used_however_many_follow_it`.

**Cost.** A `join` that fails after it got its certificate needs a new invitation. A join succeeds even if no host can store the record, since all may
have to join again. So it is [lost with the ledger](../limit-lost-records.md) until one has.

The tester of upgrades, a model, then found that one which was used under 0.5.0 admitted a second machine after the upgrade. Nothing had recorded that use,
so an invitation of 0.5.0 now serves only a name that the cluster does not list. The test is `an_invitation_of_0_5_0_serves_only_a_name_that_has_not_joined`.
