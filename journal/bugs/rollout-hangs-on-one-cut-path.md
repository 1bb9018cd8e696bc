# A rollout hung in silence behind one cut path

**Found by.** The tester of patch nights and monitoring, a model. 0.3.0 did not have it.

**How it showed.** One controller could not reach an empty host. Through it, the rollout was `running` for good, and a
drain failed with no cause.

**Cause.** `ready` was taken back after the state and the blockers had been worked out.

**Fix.** Taking it back adds a blocker, and makes the rollout `blocked` if no other host gets on.

**Test.** `cluster::nights::a_controller_that_cannot_ask_an_empty_host_says_so`.

**Cost.** That controller still hands out no such host. A runner that knows another controller goes on.
