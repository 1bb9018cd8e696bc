# A repeated invitation lets a revoked host back

**Found by** the tester of clients, a model.

**How it shows.** Call `POST /v1/hosts/h1/invite` with a `request_id`, and run `host revoke h1`. The invitation now gets 401.
Repeat the call under that id. The answer is a new invitation, with which `POST /v1/join` gets a certificate.

**Cause.** `invite` in `wire/server/src/joining.rs` remembers nothing, so a repeat signs the host's present generation.

Open.
