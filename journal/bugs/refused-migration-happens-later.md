# A move that was refused for good happened afterwards

**Found** by the second tester of leads, a model. One controller stalled inside `migrate`. The CLI asked another, and
exited with its `no_capacity`. The cordon was ended, the first thawed, and the guest moved.

**Cause.** The client let all final refusals but five settle a trip that was still open. No server remembers
`no_capacity` or `already_migrating`, so they say nothing of another try.

**Fix.** The list now names the refusals that do settle. After any other, the outcome stays unknown: the caller gets
`unreachable`, with both causes. The CLI judges its own repeats by the same function.

**Test.** `a_refusal_that_nobody_remembers_does_not_settle_a_trip_that_is_still_open` in
`engine/http/tests/server/failover.rs`.

**Cost.** While one controller is silent, some true refusals read `unreachable`.
