# An aborted move was logged twice

**Found by** the tester who checked a record of requests, a model.

**How it showed.** Two of 576 cancelled moves had two `migration_aborted` events.

**Cause.** The event came from comparing a write with the view, but a controller may build on its own write before the view shows
that.

**Fix.** The code that amends the record logs the abort, by the record that it builds on.

**Test.** `a_write_that_builds_on_an_abort_which_the_view_lacks_logs_no_second`.

**Cost.** None known. The same event is written from another place.
