# The event log gave away other people's tokens

**Found by** the tester of clients, a model, on 0.5.0.

**How it showed.** An administrator with a short token read the request id of another's `token_created` event, repeated the request, and got that lasting token. Nothing recorded it.

**Cause.** A token follows from its request id, and every event showed its request's id.

**Fix.** That event no longer stores the id, and it is taken out of older events when they are read. An id that somebody has read already still works, until its token is revoked.

**Test.** `the_event_log_hides_the_request_id_from_which_a_token_follows`.

**Cost.** A `token_created` event has no `request_id`.
