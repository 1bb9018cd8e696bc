# A slow body was blamed on an idle server

**Found** by the tester of the fix for late pauses, a model, before any release had that fix. Beside 600 idle connections, a pause whose body followed its head
by 0.3 s was refused as `overloaded`.

**Cause.** The server took all the time since the head's arrival for its own lag.

**Fix.** It takes that measure before it waits for the body.

**Test.** `a_body_that_comes_late_is_no_sign_of_overload` in `wire/server/tests/server/lateness.rs`.

**Cost.** None known. It only removes a refusal.
