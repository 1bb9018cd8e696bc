# A stalled rotation left a host with no good token

**Found** by the tester of [the rule on doubted keys](../doubting-keys.md), a model, before any release had it. `keys rotate` stopped at its first step, and a host then restarted
in an outage of the controllers. It refused every token, and asked for one of keys that had signed none.

**Cause.** After a start in an open rotation it took only its newest keys' tokens.

**Fix.** It takes those of the keys that sign. If the rotation has gone on without it, it is like a host that has missed all of it, and finds out from any node that it reaches.

**Test.** `a_host_that_restarts_in_a_rotation_that_has_signed_nothing_takes_the_only_tokens` in `wire/keys/tests/keys/rotation.rs`.

**Cost.** Such a host takes the old tokens until it reaches a node that knows better.
