# A delete reported its own success as `not_found`

**Found** by the tester of clients, a model. The connection broke after `guest delete` or `snapshot delete` had acted.
The CLI exited with 3.

**Cause.** The client sent the delete again, and let that trip's `not_found` stand for the call.

**Fix.** Deletes go by id, so `not_found` after a trip of unknown outcome means that the thing is gone, and is a
success. An id that never existed then succeeds too, but only if a trip was lost.

**Test.** `a_delete_succeeds_if_its_own_unanswered_trip_may_be_why_the_guest_is_gone` in
`engine/http/tests/server/failover.rs`.
