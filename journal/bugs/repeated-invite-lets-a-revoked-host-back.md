# A repeated invitation lets a revoked host back

**Found by** the tester of clients, a model.

**How it shows.** Call `POST /v1/hosts/h1/invite` with a `request_id`, and run `host revoke h1`. The invitation now gets 401.
Repeat the call under that id. The answer is a new invitation, with which `POST /v1/join` gets a certificate.

**Cause.** `invite` in `wire/server/src/joining.rs` remembers nothing, so a repeat signs the host's present generation.

**Fix.** The ledger keeps a receipt with the invitation's terms and generation, and a repeat that would differ is refused.
Hosts carry the same for about the last 32 invitations and joins of each name, so a lost ledger refuses it too, as `no_repeat_acts_on::access` shows. An invitation now waits for their disks.

**Test.** `a_repeated_invite_lets_no_revoked_host_back` in `testing/system/setup/invitations.rs`.

**Cost.** That wait, which was not timed, and a new entry that hosts carry for each name.
