# The deletion of a mistyped id succeeded while a controller was frozen

**Found** by the tester of the clients, a model. With one controller of three frozen, 7 of 20 deletions of a guest or snapshot that
never existed printed "deleted". Release 0.3.0 does not do this.

**Cause.** The client takes `not_found` for success if another trip of the same call may have deleted the thing. It counted a trip from
its start, also while that was still waiting for its TLS handshake.

**Fix.** A trip counts once it has a connection.

**Test.** `a_delete_of_a_missing_guest_fails_if_its_other_trip_has_no_connection_yet` in the HTTP crate's `failover.rs`.

**Cost.** None. A trip that was sent and got no answer still counts, since the client cannot tell what it did.
