# One console token shut out other calls

**Found** by the tester of limits, a model. With 6,000 reads waiting, half of the other callers' lists and confined resumes
were refused.

**Cause.** A waiting read keeps one of a controller's 4,096 places, and the server let in 8,192.

**Fix.** Consoles have a lane of their own, with 2,048 places and 32 for each console.

**Test.** `consoles_leave_most_of_a_controllers_room_to_other_calls_and_to_each_other` in `wire/server/src/lanes.rs`.

**Cost.** Calls for consoles are refused sooner, at those limits.
