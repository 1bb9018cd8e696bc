# Under overload, a pause took over 2 s

**Found** by the tester of limits, a model. Beside busy loops, pauses took up to 3.8 s, while a sleeping thread woke on time.

**Cause.** A controller counts a pause's 1.2 s from when it gets to the request, unless that has a deadline. A client's timer
waits behind its caller's other tasks.

**Open.** No fix has been tried.

**Test.** None yet. One that froze the controller for 1.7 s, in place of its queues, got its answer within 2 s.
