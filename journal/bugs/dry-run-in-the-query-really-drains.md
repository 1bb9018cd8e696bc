# `POST /v1/drains?dry_run=true` drained

**Found** by the tester of clients, a model. Keys in a query, or in the body of a DELETE, were dropped: a "dry run"
moved guests or deleted one.

**Cause.** Only the handlers that take a query or a body looked at it.

**Fix.** Admission refuses a query, or a body with any key, on a route that takes none. It reads that from the routes'
own descriptions, so a new route is covered by itself. The routes that need no token change nothing, and still ignore a
query.

**Test.** `a_route_that_takes_no_query_or_no_body_refuses_one` in `engine/http/tests/server/refusals.rs`.

**Cost.** A program that sent such keys now gets `invalid`.
