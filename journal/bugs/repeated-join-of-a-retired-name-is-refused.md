# The repeat of a join under a retired name is refused

**Found by** the tester of clients, a model.

**How it shows.** Retire h1 and invite it. Call `POST /v1/join` twice, with the same `request_id` and key, as after a lost
answer. The second gets 401, "h1 has been revoked since this invitation was made".

**Cause.** `join` in `wire/server/src/joining.rs` ignores the id, and its first try has revoked the invitation's generation.

**Fix.** The key that used the invitation gets its certificate again.

**Test.** `an_invitation_serves_one_key_as_often_as_that_asks` in `testing/system/setup/invitations.rs`.

**Cost.** None known. It only removes a refusal.
