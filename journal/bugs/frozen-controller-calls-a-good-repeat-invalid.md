# A frozen controller called a good request `invalid`

**Found by** the tester who checks a record of requests, a model.

**How it showed.** A controller froze for 6 s between the head and the body of a repeated pause, and answered `invalid`. That says that no try took a hold, and the first had.

**Cause.** A body that took over 5 s counted as bad input.

**Fix.** It gets `unreachable` and `unsent`, like a late request.

**Test.** `limits::slow_bodies_are_refused_in_time_and_hold_up_nobody` in `engine/http`, which expected the old code.

**Cost.** None.
