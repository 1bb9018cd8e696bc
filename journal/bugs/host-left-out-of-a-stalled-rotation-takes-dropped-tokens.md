# A host that was left out of a stalled rotation took dropped tokens

**Found by** the tester of tools, a model. A host had only the first step of a rotation, which then ended without it. It returned in an outage of the controllers, and took dropped tokens although its neighbours were up.

**Cause.** [An earlier fix](stalled-rotate-leaves-a-host-with-no-good-token.md) relied on such a host finding out from any node. But it already trusts the new authority, so its neighbours' certificates raised no doubt,
and only a controller's refusal of its own certificate counted.

**Fix.** The same refusal from a host with later keys makes it doubt every token, until the ledger says otherwise.

**Test.** `a_neighbour_makes_a_host_doubt_its_tokens_if_the_rotation_has_ended_without_it` in `wire/keys/tests/keys/rotation.rs`.

**Cost.** None. The test was seen to fail first.
