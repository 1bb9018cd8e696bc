# A failed pause left a hold, and no warning

**Found** by the tester of clients, a model. A pause through a host lost its reply, and the guest moved; or the token
was revoked meanwhile. The guest stayed paused, and the CLI said nothing of it.

**Cause.** The client took every final refusal of its withdrawal for a confirmation, also `not_here` and `unauthorized`.

**Fix.** Only a success, `hold_lapsed`, `stale_epoch` or `not_found` confirms. After any other refusal each server is
asked. If none confirms, `Client::withdrawn` names the pause, and the CLI prints the command that ends the hold. A
client with no valid token, or no way to the guest, can do no more.

**Test.** `a_withdrawal_that_is_refused_is_not_taken_as_confirmed` in `engine/http/tests/server/reruns.rs`. It needs the
new return value, so it could not be run before the fix.
