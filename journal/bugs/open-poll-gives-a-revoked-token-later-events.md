# A waiting call gave a revoked token later events

**Found** by the tester of clients, a model. A poll was sent an event from 20 s after the revocation.

**Cause.** A token was checked only when its call arrived.

**Fix.** The server checks it again before it answers a call for events or a console. A download that has begun still goes
on, but has only what existed before.

**Test.** `a_waiting_call_gives_a_revoked_token_nothing` in `testing/system/setup/left_out.rs`.

The tester of this fix found that the second check missed a dropped key at a left-out controller. It now makes that check too.
Only the tester's script shows that case.

**Cost.** One more check of the token in each such call. Not timed.
