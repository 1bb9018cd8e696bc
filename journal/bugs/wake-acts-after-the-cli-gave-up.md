# A command acted after the CLI had given up

**Found** by the tester of clients, a model. With a controller that stalled for 1.25 s, or one lost SYN, a wake acted
0.6 s after the CLI had exited.

**Cause.** The client worked out `+MILLISECONDS` before it dialled, and the server counted it from its accept. The time
spent connecting was added to the deadline of every first request. After a reconnection, the client could also name the
clock of the server's last run, which the new run ignores.

**Fix.** The client keeps its connections itself, since the pool that it used dials only once it has the whole request.
The deadline is counted from the end of the handshake, by which the server has accepted, and a reading of the server's
clock ends with its connection. Asking for a reading first would have cost every command of the CLI a round trip.

**Test.** `the_time_spent_connecting_is_not_added_to_a_deadline` in `engine/http/tests/server/lateness.rs`.
