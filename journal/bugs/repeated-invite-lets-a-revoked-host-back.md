# A repeated invitation lets a revoked host back

**Found by** the tester of clients, a model.

**How it shows.** Call `POST /v1/hosts/h1/invite` with a `request_id`, and run `host revoke h1`. The invitation now gets 401.
Repeat the call under that id. The answer is a new invitation, with which `POST /v1/join` gets a certificate.

**Cause.** `invite` in `wire/server/src/joining.rs` remembers nothing, so a repeat signs the host's present generation.

**Fix.** The ledger keeps a receipt with the invitation's terms and generation, and a repeat that would differ is refused.
The receipt has [the same limits](invitation-admits-any-number-of-machines.md) as that of a join.

**Test.** `a_repeated_invite_lets_no_revoked_host_back` in `testing/system/setup/invitations.rs`.
