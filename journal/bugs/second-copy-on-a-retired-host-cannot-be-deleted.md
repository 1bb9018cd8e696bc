# A second copy on a retired host could not be deleted

**Found** by a tester of the core, a model, in [the rule that a node out of touch deletes no guest](cut-off-host-takes-a-revoked-token.md).

**How it showed.** A retired host still ran a guest that had been recovered elsewhere. The documented delete through that
host's own API was refused for good, although the host reached a controller again.

**Cause.** Controllers refuse a retired host's heartbeats, and only an accepted one counted as word.

**Fix.** That refusal counts too.

**Test.** `a_retired_host_that_reaches_a_controller_is_in_touch` in the simulator, which came with the fix.

**Cost.** A retired host hears of no later revocation, so such a token can delete the guests that were given up with it, as in 0.3.0.
